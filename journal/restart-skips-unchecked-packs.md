# A restart or one error ended the wait for newer packs

**Found by** a tester of the fix for [rolled-back stations](rollback-ignores-newer-packs.md), a model, on real processes.

**How it showed.** Both stations were rolled back without `cairn repair`, and the one with an archive restarted before it had read its newer packs. Both listed 0 of 10 saved observations with status 200. One failed listing or read did the same.

**Cause.** The wait covered only the packs that this run had registered, and a failed attempt ended it like a successful one.

**Fix.** One rule replaces those cases: a start catches up until a listing has been complete, and the index has no pack whose records it has never read. That is a property of the index, so it outlasts a restart.
Such packs are checked ahead of others. A listing is complete only if the location is still the archive at its end, because an unmounted directory lists as empty.

**Tests.** `rollbacks.rs` in cairn-archive.

**Cost.** A newer pack or a directory [of packs](foreign-entry-prolongs-catching-up.md) that stays unreadable keeps the station catching up until `cairn archive declare-lost`. For a directory, each start needs that again.
