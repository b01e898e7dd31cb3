# A passing read error left a false loss in the status

**Found by** a tester of the fix for read errors, a model, on real processes.

**How it showed.** After a burst of `EIO` during a start, a robot served all its puts, but listed `unidentified-ADDRESS` under `lost` until
its next start.

**Cause.** The start could not read the zeros that a robot writes ahead of its puts, and retained them. A retry released only whole records.

**Fix.** A retry also ends the report of an unidentified range that reads as zeros. Remains of an unfinished put stay listed until the next start.

**Test.** `read_errors::zeros_that_a_start_could_not_read_are_no_loss_once_they_are_readable` in cairn-store.

**Cost.** None.
