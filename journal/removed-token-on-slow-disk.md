# A removed token passed while the disk was slow

Found by the tester of edge cases, a model, on a real process of 0.3.0.

**How it showed.** With 300 ms to open `node.toml`, a token that had been removed 5 s earlier withdrew a hazard.

**Cause.** A request waited 100 ms for the reload that it had started, and then went on with the previous list.

**Fix.** A request waits for a reload that began less than a second before it arrived, and gets 503 after 5 s. The reload has its own thread, so that a busy store does not delay it.

**Test.** `no_token_passes_while_the_file_is_being_read` in `cairn-node/src/api/tokens.rs`.

**Cost.** While the disk with `node.toml` hangs, the API refuses every request that needs a token.
