# A station whose writes fail hides those behind it from relaying

Found by a developer, a model, by reading ([the related fix](useless-link-blocks-relaying.md)), and confirmed on two state machines. **Open:** no fix has been tried.

**Symptom.** For two cycles, a station sent a saved observation again and again to a neighbour that could not write it, and requested no relay to the station behind. With a full neighbour it does.

**Cause.** The neighbour grants every offer, so its neighbours count as reached. Between stations, a failed write only starts another comparison.

**Test.** `station_behind_one_whose_writes_fail_is_a_relay_target` is expected to fail.
