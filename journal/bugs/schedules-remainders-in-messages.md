# A poll that printed a remainder had no verdict in time

- **Found by:** the independent tests of schedules at 1f1312d6 and dda5e7df.
- **Symptom:** the search ran each iteration of a poll that printed `(count + 1) % 4`, minutes and seconds, or `count % 4` in an inner loop
  (`elapsed-time-message-stalls-a-poll`, `remainder-in-a-nested-print-loop-has-no-verdict`).
- **Cause:** only `COUNTER % DIVISOR` with one divisor, directly in the loop, was no use of the counter.
- **Fix:** the remainder of a number by a literal other than 0 raises no error. If the rest of the message depends only on types, the search evaluates a
  product of the same type in its place. Any other message is still evaluated for each remainder, now also of an expression and in an inner loop.
- **Cost:** none.
- **Test:** `TestRemainderOfAnExpressionInAMessageAddsNoExecution`; `*_lacks_frame` and `remainder_*` in `TestScriptsHaveTheirRankErrors`.
- **Open (not tried):** two different remainders as indexes need each combination of their values.
