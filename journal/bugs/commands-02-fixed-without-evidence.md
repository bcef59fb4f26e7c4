# `fixed` without evidence

Found by the independent tests of the commands, of usage and of the clients at 0f8e7ff.

| `verify` or `--baseline` said | after | cause | fix |
| --- | --- | --- | --- |
| `fixed` | a mark was deleted | `verify` compared the unmarked labels with themselves | it takes the earlier marks from the witness's trace |
| `fixed` | a top-level call shortened a list that `check` reads | a statement was taken to modify only the names that it spells | a statement with side effects modifies each mutable global that it can reach |
| `fixed` | another `--engine`, `--executions` or `--seed`, a suite on other models, an older engine | the rule listed what must be equal, and the configuration lacked the rest | the configuration has them, and a field without a rule must be equal |
| `fixed` | a new failure stopped the check earlier | the rule trusted the search for masked failures, which the explicit engine and checker programs lack | a new finding at the same assertion, one with the same path pattern, and any finding without that search may hide it |
| `fixed` | a Go program made other calls | `workload_hash` covered the script's `setup` in place of the calls | it covers both |
| `unverified` | a wait was added to a traced program | the hash had no order between processes | each call has the processes that it waited for |
| `unverified` | a sync was added to `restart` | all of `restart` counted as the check | see below |

`restart` is the application, but it can also call `fail`. If `check` has detected the failure, `restart` may change freely. Otherwise
only its writes and syncs may change. Comparing only the conditions around each `fail` was rejected, because an early `return` disables them.

The wider analysis of globals is separate from the one that finding IDs use, so no ID changes. `check_hash` still covers `restart`,
because it also decides which job a resubmission replaces.

Cost: a baseline of 0f8e7ff has no seed, so it gives `unverified` in place of `fixed`.

The first rule let every new finding hide, and `TestBaselineDoesNotMarkHiddenFindingAsFixed` showed that this rejects real fixes. The configuration now
lists the check's assertions, which identifies one after its line has moved. `TestBatchIsComparedWithEarlierOnes` has findings without
an assertion, so its new finding is now in another job.

Tests: `TestVerifyDistinguishesFixesFromWeakerChecks`, `TestExplainMissingEvidence`, `TestPossiblyHiddenFindingIsNotFixed`,
`TestIndirectWritesChangeTheCheck`, `TestWorkloadHashCoversTheCallsAndWaitsOfAProgram`, `TestSuiteRecordsItsModels`.
