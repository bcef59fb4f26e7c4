# The oracles sampled files, sectors, ranks and servers

Found by the independent review of 0f8e7ff. Damage to the 17th sector of a middle rank's file passed after a second crash. So did a wrong
long read of the second of two files with one size, and a reused identity on a server that new directories avoid.

- Cause: limits of 3 files, 32 sectors and 4 ranks after a second crash, restarts with 2 ranks, one read probe per size, and 8 nested directories.
- Fix: the limits are deleted, and the probe names the server that it lacks. A scenario of a target without `Recover` is a limit.
- Cost, with the other fixes of restarts (one concurrent run each, loaded machine): four large jobs of a night take 61 core-seconds against 44.
  A checkpoint of 256 MiB takes 15 against 9, and 1.1 GB against 0.7. A library that refuses another number of ranks is no longer `UNKNOWN`.
- The second crashes of both jobs of `TestMediumTraceIsExploredOnceEvenIfItExhaustsTheRunBudget` take about 120,000 more runs. Its limits
  are again within 1% of the counts.
- Test: `TestSecondCrashesCoverAllRanksFilesAndSectors`, `TestBoundsOfTheOracle`, `TestScenarioWithoutRecoverIsALimit`.
