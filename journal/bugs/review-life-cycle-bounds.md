# The outcome of each bound in the review

The independent review of 0f8e7ff listed each place where work is skipped, and each cache. This is the outcome of every row outside
`sdk/record` and `internal/class/selection`. A fixed row names its file `*.md`, and an open row its expected-failure test.

## Skipped work

| row | outcome |
| --- | --- |
| a limit after a second crash | Fixed: limits-02. |
| the budget of scenarios | Fixed: limits-01. |
| the budget of candidates | Fixed: limits-04. |
| `Recover` runs only on candidates | Fixed up to 512 combinations of its own reads: review-recover-outside-phases. Open: `TestRecoverThatDependsOnSeveralOfManyReadsDoesNotPass`. |
| `Recover` follows second crashes only without calls | Fixed: limits-03. |
| 5,000 nodes for the paths of recovery | Fixed: limits-05. |
| 256 runs and 20,000 solver steps for those paths | Fixed: limits-05. Both are limits. |
| 2 or 3 candidates per call site; further executions run only `recover-again` | Open: `TestScenarioThatDependsOnFileContentDoesNotPass`. Servers run only on whole images. |
| 1,000 first crashes and the cost of `restart` | The cost is fixed: checks-K4-all-cuts. The bound is narrowed: checks-K4-several-losses. Open: `TestRestartThatCopiesSeveralOfManyLossesDoesNotPass`. |
| the limits of `RunProgram` are discarded | Fixed: limits-02. |
| the target declares no `Recover` | With a scenario, it is a limit: review-sampled-oracles. Without one, the target has declared no syncs of a recovery, so no second crash is defined. Its phases run in every state. |
| a finding ends its layer's scenarios | Fixed: review-scenarios-after-a-finding. |
| start-up scenarios need a workload without calls | Fixed: limits-03. |
| scenarios ignore large files | Fixed: limits-09, review-large-holes. |
| only scenarios check pruning | They are no longer skipped: limits-01, executions-04, verdicts-02. A `Save` that fails to prune only in a particular step is a case of the representatives above. |
| 2 ranks restart, in one directory | All ranks restart: review-sampled-oracles. The directory is the last one in use, which is a case of the representatives above. |
| 3 files, 32 sectors and 4 ranks are judged | Fixed: review-sampled-oracles. |
| a scenario uses 2 objects, 8 names and 640 KiB | These define its calls, which are a workload like any other. Their choice is a case of the representatives above. |
| boundary reads end after 16 writes | Fixed: limits-07. More than 8 unsynced changes are a case of the next row. |
| 16 files, 3 boundaries, 4 files, 704 KiB, one listing | Every final file is read whole: limits-07, review-sampled-oracles. Open for other contents: `TestBoundsOfTheOracle`. |
| older steps of an encoding library without `ReadData` | Open: `TestBoundsOfTheOracle`. No public call decodes them, and requiring one would make correct libraries `UNKNOWN`. |
| one isolated truncate race up to 64 MiB | Fixed: executions-K6. |
| 8 directories miss a metadata server | Fixed: review-sampled-oracles. |
| a replay's limit agrees with a pass | Fixed: limits-08. |
| one replay per suite execution, whose limits are discarded | The limits are causes: limits-08. A failed audit ends the suite: leads-dropped-audit. For the number, see the next row. |
| audit tiers are omitted by size | The audit repeats a judgment. Every state has its verdict without it, so only a defect of the engine, or an open row of this table, can hide there. |
| the explicit engine omits `Recover` and second crashes | `Recover` is fixed: limits-04. Open: `TestExplicitEngineSearchesSecondCrashes`. That search needs the class engine, of which this one must be independent. |
| file times vary for 4 files | Fixed: tracing-K09. The README lists what remains. |
| checksum assumptions | The payload rule is deleted: checks-K1. The README lists what remains. |
| an older engine finishes the job | Fixed: operations-K20. |

## Caches and nondeterminism

| row | outcome |
| --- | --- |
| candidates are merged without their cut | Fixed: limits-04. |
| the key of a member omits unsynced operations | Equal keys differ only if `Recover` does not sync. `recover-again` and `extend` test that in every job, which then fails. |
| features omit data, sizes and ranks | Every representative now runs. Their choice is open, as above. |
| the query cache trusts the caller's key | That is the documented contract of `task.Queries`. The differential tests compare the keys of stripefs with a naive oracle. |
| sector and index templates | The review found no omission: each sector runs on its own bytes. |
| duplicate jobs | The review found no omission: only passes of equal content are reused. |
| the keys of units omit the environment | A task must be a function of its context alone. A target that reads a variable breaks that rule, and the key names the target and all its permitted inputs. Checkers are not cached. |
| a process serves several units | Only those of one execution of one job. A task may keep nothing between runs, and a new process confirms each witness and error. |
| shared verdicts omit a checker's installed programs | Each verdict is a real run on some worker, as it is without the table. Workers that differ give a verdict of one of them either way. |
| xxh3 | 128 bits, or confirmed by comparing the bytes. |
| finding IDs of 48 bits | A collision of the digest needs about 2^24 findings. For that of the fields, see commands-K8. |
| measured times divide a checker's runs | All runs are made, and joined in order. |
| map order in the deviations of `Recover` | They are sorted. |
| the number of workers | It changes no count or verdict. The README lists what another division can change. |
