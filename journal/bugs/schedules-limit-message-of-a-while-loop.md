# An error in the message of a timeout passed after `while not …`

- **Found by:** a comparison of the two ways to write a limit, at b8e0d463.
- **Symptom:** `PASSED` for `while not io.exists(path)` with `if count >= 20: fail("timeout after " + count)`, whose message raises a type error.
- **Cause:** the search omits a timeout that only calls `fail`, and evaluates the message at the start of the second iteration instead. The second test of
  the condition had already ended the loop.
- **Fix:** the end of the first iteration evaluates the message too.
- **Cost:** one evaluation per loop.
- **Test:** `limit_message_error_in_while` and `asserted_limit_message_error` in `TestScriptsHaveTheirRankErrors`.
