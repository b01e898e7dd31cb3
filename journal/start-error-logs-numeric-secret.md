# A refused start logged a secret of digits

Found by a tester of the fix for [a logged secret](start-error-logs-secret.md), a model, with `cairn node --check`.

**How it showed.** A secret of digits without its quotes appeared in the error: "invalid type: integer", and the number.

**Cause.** Only the keys and strings of `api.tokens` were removed from the message.

**Fix.** Its integers are removed too.

**Test.** `error_does_not_quote_a_secret_of_digits_without_quotes`.
