# A wait by recursion without a limit failed with a stack overflow

- **Found by:** the independent test of schedules at 76ef93c, as a lead.
- **Symptom:** a correct script was `FAILED` after 37 core-seconds, although the same `while` loop passes.
- **Cause:** the search omits only the idle iterations of loops, so one schedule let the rank recurse until its stack overflowed.
- **Fix:** the search runs a function as a loop if all its calls of itself are tail calls with its own parameters. Other recursions without a limit still overflow.
- **Test:** `recursion_without_limit` in `TestScriptsHaveTheirRankErrors`.
