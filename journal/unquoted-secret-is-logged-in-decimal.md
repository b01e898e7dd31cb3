# An unquoted hexadecimal secret was logged in decimal

**Found** by the core tester, a model, on real processes. Release 0.3.0 has it too.

**Symptom.** With `secret = 0x1234…` in `node.toml`, the error quoted the secret's value. Octal, binary and floating-point forms leaked too.

**Cause.** The source's digits were hidden, but the message has the parsed number.

**Fix.** Each number under `api.tokens` is hidden as the message would print it.

**Test.** `error_does_not_quote_an_unquoted_secret_in_another_notation`, in `cairn-node/src/config.rs`.
