# The other bounds of restarts, oracles and the audit

The independent review of 0f8e7ff listed each place where work is skipped. The files `bug-limits-*`, `bug-checks-*` and
`bug-executions-*` have those that were fixed. These remain.

| bound | assessment |
| --- | --- |
| 2 or 3 candidates per call site; further executions run only `recover-again` | The choice of representatives, now in the manual. It can hide a bug of `Recover` outside its phases: `TestRecoverThatDependsOnFileContentDoesNotPass`. |
| members of a class of `restart` | The same: `TestRestartWhoseDataDependsOnSeveralLossesDoesNotPass`. Written data as part of a class's key would give a class per counter or checksum, and was not built. |
| a finding ends its layer's scenarios | The job fails, but accepting the finding hides the rest: `TestScenariosContinueAfterAFindingOfTheirLayer`. |
| scenarios use 2 objects, judge 3 files and 32 sectors, and restart a large job with 2 ranks in one directory | Samples, which prefer what recovery has changed. They can hide a bug that needs a second crash and a particular file or rank. All names, and all data after the first crash, are judged. |
| the target declares no `Recover` | It then has no code that a second crash could interrupt. |
| the key of a member omits unsynced operations | It is sound if `Recover` syncs, which `recover-again` and `extend` test in every job. |
| features omit data, sizes and ranks | They only select representatives, all of which now run. |
| older steps of an encoding library without `ReadData` | No public call decodes them. Each was restored in the states in which it was the latest. |
| 8 nested directories miss a metadata server | It can hide a reused identity under another placement. A limit would make every job of such a build UNKNOWN. |
| audit tiers are omitted by size | The audit repeats a judgment. Every state has its verdict without it. |
