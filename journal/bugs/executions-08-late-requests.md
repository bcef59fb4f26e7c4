# The last requests of a deep rename are never raced

Found by the independent test of the executions at 0f8e7ff.

- **Showed:** a build that unlocks a moved name too early passed at depth 4.
- **Cause:** requests after the 16th were taken for retries.
- **Fix:** the recorder notes where a client waited for a lock, and races all requests of the last attempt.
- **Test:** the mutant `move-unlocks-early`.
