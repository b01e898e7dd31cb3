# A failed stat or read of an intact index discarded the control records

Found by the second storage tester and the operator tester, both models, on 0.3.0.

Two `ESTALE` on `stat`, or `EIO` on the index's reads, during one start deleted the index. The robot lost its intents and listed a retracted
hazard again. In a running node, one failed `stat` caused a restart and a rebuild.

**Cause.** Any error of `stat` meant "missing", and `EIO` meant "damaged".

**Fix.** Only `ENOENT` means missing. A read of the index is repeated once. If the salvage still gets a media error, the start fails, and the file `unreadable-index` dates the
first such failure. After 5 minutes a start rebuilds as before, because nobody can reach a robot with a dead sector. A running node that cannot open another
reader uses its first one.

The tester suggested rebuilding at once, and merging the old records when they become readable. The node would answer under an old manifest meanwhile, and the store cannot merge entries that are opaque to it.

**Tests.** `an_index_that_cannot_be_read_keeps_its_control_records_until_the_timeout` and `a_running_store_keeps_its_files_when_another_directory_takes_its_path`.

**Cost.** A dead sector under the control records keeps the node down for 5 minutes. An error that passes after more than that still costs them, with the warning.
