# A passing read error during a rebuild hid lost puts

Suspected by the author of [the fix for passing errors](passing-index-error-forces-rebuild.md), and reproduced on real processes by a tester of that fix, a model.

**How it showed.** A robot's segment file was truncated under four unsaved puts, and its index needed a rebuild. If four consecutive reads of the old index gave `EIO`, the robot reported none of the puts as lost, for 7 of 30 positions of the errors.

**Cause.** A rebuild waited out an error only in the control records. It took one in the custody, the losses, the rows or the generation for damage, went on without them, and deleted the old index.

**Fix.** In those reads, any error that does not show damage fails the start, until it has lasted for 5 minutes. That includes errors other than `EIO`, such as `ESTALE`.

**Cost.** An index that is both damaged and partly unreadable keeps the node down for those 5 minutes, unless the operator runs `cairn repair --rebuild-index`.

**Test.** `crates/cairn-store/tests/index_read_errors.rs` fails each read of the start in turn. It also showed that an opening which failed at its last step returned before it had unlocked the directory, which is fixed too.
