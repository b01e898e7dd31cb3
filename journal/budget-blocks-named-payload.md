# A download budget held back a payload that an intent named

**Found** by a tester, a model, on real processes.

**Symptom.** A robot with most of its day's budget left named a pending payload. The open link idled, and the payload came only with the next link.

**Cause.** Grants on one pass end at a sixth of the budget, because the price in the demand stays fixed for the pass. That applied to named payloads too, which have no price.

**Fix.** An offer that starts with a named payload, which its sender marks as immediate, is exempt from that share. The day's budget still binds.

**Cost.** The other entries of that offer, which cover about 3 s of the link, are granted with it. Payloads that nothing names still wait for the next pass, or for up to 10 minutes on a lasting link.

**Test.** `named_payload_is_granted_after_a_pass_has_used_its_share_of_the_budget`, in `cairn-core/src/link/tests.rs`.
