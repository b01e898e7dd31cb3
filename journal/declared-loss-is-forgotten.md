# A stop forgot `declare-lost`

**Found by** the tester of object storage, a model, on real processes.

**How it showed.** The operator declared a silent bucket lost, stopped the station and changed `location`, as the manual says. The start was refused.

**Cause.** The declaration was a flag in memory, and its thread was waiting for timeouts.

**Fix.** The request writes `archive-loss-declared` before it is answered. A start carries out a declaration that it finds.

**Test.** `outages::a_declared_loss_outlasts_a_stop_that_precedes_its_effect` in cairn-archive.

**Cost.** None.
