# A node whose executable was replaced could not restart itself

**Found** by the tester who followed other projects' bug reports, a model, on real processes.

**Symptom.** After `install` had replaced the executable, a node that found its index damaged exited with 1, where it should execute itself again and rebuild the index.

**Cause.** Linux then appends ` (deleted)` to the path that `current_exe` returns.

**Fix.** If that path does not exist, the node executes `/proc/self/exe`, which is the file that it runs. It does not start the new file, because a damaged index is no reason to change releases.
The path is still preferred, because a process that is started through `/proc` has the name `exe`.

**Cost.** None.

**Test.** `node_whose_executable_was_removed_restarts_to_rebuild_its_index`, in `cairn/tests/node_process.rs`.
