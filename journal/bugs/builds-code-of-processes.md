# No job ran the code for copies of disks

- **Found by:** the independent test of changed builds at dda5e7df.
- **Symptom:** `PASSED` for a `stripefs serve` or a `stripefs recover` that emptied each moved file.
- **Cause:** only `StartProcess` counts syncs and records moves, and only the command ran `CheckDiskAges` and `AcceptDisks`.
- **Fix:** the command is now `RecoverCluster`. The scenario `processes` makes each kind of call on servers from `StartProcess`, and compares all files after the calls, after
  that recovery and after a clean stop. It has only [one power loss](builds-process-power-loss.md): those servers are not
  deterministic, and their further syncs would hide missing ones.
- **Cost:** a few hundredths of a second, which the jobs of a build share.
- **Second bug:** that scenario has fixed calls, so a bug that needs the script's layout, names or offsets passed.
- **Its fix:** the scenario `processes-workload` repeats the changes of the first execution there, also with the directories of a rename apart. A model judges whichever calls it makes,
  so it needs no schedule, and may omit calls. A trace has no layouts, so they come from the stored entries; a build with another format gets the default layout.
- **Failed attempt:** bugs of the code that all servers share then had a second finding, which named `StartProcess`. Files now start on their recorded servers, and a failure counts only if the
  same calls pass on the servers of a recording.
- **Its cost:** 45.8 core-seconds against 44.5 for ten jobs of `night generate --coordinated --seed 99201`.
- **Test:** `TestCodeThatTheOracleReliesOnIsJudged`, `TestCodeOfServeIsJudgedOnTheCallsOfTheScript`.
