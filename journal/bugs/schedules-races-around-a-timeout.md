# A timeout hid races before a barrier, before a later wait and in a sampling loop

- **Found by:** the independent test of schedules at e18f0732.
- **Symptom:** scripts with a missing barrier or a lost update were `PASSED`.
- **Cause:** a reversal was discarded for any new result after the loop, and only the races of the failing rank were reversed. A loop that samples a
  size, or reads until two results agree, counted as a poll with a limit.
- **Fix:** results after the site of the error do not discard a reversal, nor do race-free reads after a barrier. The races of other ranks in earlier phases
  are reversed too. Further executions test whether a loop ends at its first repeated result, or has equally many iterations when it succeeds.
- **Cost:** up to two executions per class with an error after a loop with an unrecognized limit, and up to eight per racing read of an earlier phase.
- **Test:** the cases `sampling-loop-is-taken-for-a-poll`, `stop-flag-hides-a-race-before-a-barrier` and `later-wait-hides-a-stale-input`.
