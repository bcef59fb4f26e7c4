# Two places could drop or merge a failure

- **Found by:** the review of 76ef93c, by reading.
- **Symptom:** none was seen.
- **Cause:** the sequential loop over the races skips representatives that a part has run, and nothing required it to retain an execution.
  `internError` keyed a `task.Failure` by its message alone.
- **Fix:** a loop that reproduces no failure keeps the job from passing. The key has the layer, damage, file and site.
- **Test:** `TestFailingRaceThatDoesNotRecurIsAnError`, `TestFailuresWithOneMessageStayDistinct`.
