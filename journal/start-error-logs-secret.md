# A refused start logged a secret

Found by the tester of edge cases, a model, on a real process of 0.3.0.

**How it showed.** With a mistake on the line of `api.tokens`, the error quoted that line, and the systemd unit logged it every 2 s.

**Cause.** The TOML parser's message includes the source line. Some messages also quote the value, which is the secret if that is in the wrong place.

**Fix.** An error gives the line number and the key in place of the line. Any text under `api.tokens` that is long enough to be a secret is masked.

**Test.** `errors_quote_no_secret` in `cairn-node/src/config.rs`.

**Cost.** An error shows no column.
