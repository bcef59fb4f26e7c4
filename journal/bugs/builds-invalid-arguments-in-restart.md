# An invalid argument in `io.attempt` of `restart` had no verdict

- **Found by:** the independent test of changed builds at 9d230abf (`refused-argument-in-restart-is-unknown`).
- **Symptom:** `UNKNOWN` on the unchanged build for a negative read length, or a NUL in a name.
- **Cause:** the sequential model took these calls for valid, and so their refusal for a deviation of the build.
- **Fix:** the model now has the client's refusals of a NUL, a path that is too long before it is cleaned, a negative or too large read, and an invalid layout. The record
  of a call lacks the last two, so the interpreter reports them after the call. They excuse only the refusal of that call, and a build that accepts them deviates.
  The model has no limit for one write, which needs over 1 GiB for one storage server.
  Inside `io.attempt`, the lazy evaluator raises `EINVAL` for an invalid layout, so the search of second crashes covers it.
- **Cost:** none. A read above 1 GiB is still `UNKNOWN`, because that search has no model of it.
- **Test:** `TestInvalidArgumentsInRestartHaveAVerdict`, `TestInvalidLayoutInRestartHasAVerdict`.
