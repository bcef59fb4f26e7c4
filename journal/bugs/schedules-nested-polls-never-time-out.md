# A stuck poll inside a retry loop reached the limit of calls

- **Found by:** variants of the lost wakeup, written while fixing the timeouts.
- **Symptom:** a lost wakeup in two nested loops with limits made the script invalid.
- **Cause:** the search forced a timeout on the rank, and not on its waiting loop. The inner loop took it each time, so the outer one never ended.
- **Fix:** the forced timeout belongs to the loop that waits.
- **Test:** `nested_lost_wakeup` in `TestScriptsHaveTheirRankErrors`.
