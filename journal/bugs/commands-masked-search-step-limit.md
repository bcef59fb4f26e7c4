# The masked search reaches the step limit in every task

Found by an independent test of e3184c9. A check of 16 ranks that rejects a count and then loops over it had no result after 170 s.

- Cause: Past the `fail`, every path with the rejected count ran to the step limit.
- Fix: The first limit ends the phase, and `coverage` lists the finding as one that can hide others.
- Cost: Masked findings of the remaining tasks are not reported. The job still takes 36 core-seconds, against 5 at 0f8e7ff.
- Test: `TestEndsPhaseAtLimitSkipsTheRemainingTasks`.
