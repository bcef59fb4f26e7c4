# Schedules with different layouts of a file merged at a barrier

- **Found by:** the independent test of schedules at 76ef93c.
- **Symptom:** a race between two stripes was `PASSED` if an earlier race had decided the stripe size of the file.
- **Cause:** neither the effect of a `create` nor the state of a handle had the layout, so both winners gave one key at the barrier.
- **Fix:** the footprint of a `create` has the layout, which becomes part of its effect and of the file's identity in the search.
- **Test:** `TestScriptsHaveTheirRankErrors`; the case `barrier-merges-files-with-different-layouts`.
