# A second-crash bug passed if its first crash needed another schedule

Found by the independent test of the core at 96954ca. `restart` rewrote a file in place only while one rank's marker existed, and another
rank rewrote the backup. No recorded schedule overlapped the two.

- Cause: the relaxed graph had no second crashes, and dictated a schedule only for a new kind of change.
- Fix: the interruption of restarts-08-copied-losses.md now follows the first change of every call stack, copied or not, and runs in every
  execution and on the relaxed graph. A failure there dictates a schedule like any other. The graph omits it while a first crash fails.
- Open: power losses in `restart`, later iterations of its loops, and interruptions that exceed the run budget still follow representatives
  of the recorded schedules.
- Cost: 11 correct jobs with a `restart` of `night generate --seed 5511` take 105 core-seconds against 99 (single runs, loaded machine).
- Test: `TestSecondCrashThatNeedsAnOverlapOfTwoRanksDictatesIt`.
