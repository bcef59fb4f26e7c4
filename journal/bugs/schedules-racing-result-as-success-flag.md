# A racing result was taken for the success flag of a poll

- **Found by:** the independent test of schedules at a47af49d.
- **Symptom:** `if not has_config: fail(...)` right after a poll for another file was `PASSED`, although no barrier preceded the read of `has_config`.
- **Cause:** the search omits the timeout of a loop whose limit leads to `fail`. It took any variable in that condition for the loop's result.
- **Fix:** the loop must assign the variable.
- **Test:** `stale_input_like_success_flag` and `stale_input_after_while_loop` in `TestScriptsHaveTheirRankErrors`.
