# A stored group of headers kept its old index of a kind

Found by the developer of the fix for [two kinds with one index](renumbered-kinds.md), a model, by reading, and reproduced in a unit test.

**How it showed.** A group that 0.3.0 had stored before a pull renumbered the kinds failed its signature check under the new manifest, so peers would reject its headers until they expired.

**Cause.** The upgrade lists each header under the present index of its kind, but a group is stored as it arrived, with an index in each part.

**Fix.** A node that sends a group takes each part's index from its block. The signature covers only the kind's name.

**Test.** `a_group_from_before_the_kinds_were_renumbered_verifies_with_the_kinds_of_its_block` in `cairn-model/src/header_codec/tests.rs`.

**Cost.** The sender decodes the rows of each part once more. Summaries have no name of a kind, and keep their index until they expire.
