# Second crashes were searched after few calls

Found by the independent test of the cluster at 0f8e7ff. A bug after step 777 of 1,100 passed.

- Cause: the members between the first and the last of a class ended after a fixed cost, without a limit.
- Fix: the members after every call are required. Their budget grows with their number, and `--run-budget` raises it.
  They remain representatives: three kinds of loss per class and cut.
- Cost: about four restarts per call. With all fixes of restarts and executions, 100 jobs of `night generate --seed 4101` take 622
  core-seconds against 134 (one run each, loaded machine), with the same findings. Three jobs with a `restart` have 389 of those.
  `TestSearchFindsAMissingSyncInEachGroupOfRanks` takes a minute, and `-short` skips it.
- Test: `TestSecondCrashOfRestartIsFoundAmongManyCrashes`.
