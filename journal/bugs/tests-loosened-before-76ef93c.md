# Tests had been loosened

- **Found by:** the review of the history at 76ef93c.

| test | had lost | now |
|---|---|---|
| upgrade fault test | any comparison of a job that the upgrade ends | its counts, findings and files must be a part of the undisturbed result (`TestJobThatTheUpgradeEndsHasAPartOfItsResult`) |
| the same | that a rejected request which spans the upgrade makes no job | only a job that the earlier nodes have committed may exist (`TestUpgradedNodesMakeNoJobForARequestThatTheyReject`) |
| `exclusion-is-no-fix`, `narrower-server-is-no-fix`, `checker-helper-change-is-fixed`, `installed-checker-helper` | a control with another result than the bug | each has one. That a real fix of a traced program is also `absent` is the expected failure `tracing/added-sync-is-never-fixed` |
| `failed-concurrent-submit` | its interleaving | a full pipe blocks the first submit before its commit, and both orders have one expected result. Stopping it with a signal raced with the commit |
| `masked-bug-in-other-file-is-marked-fixed` | its `verify` | `verify` must say `still failing` |
| `TestUnmodifiedBuildSurvivesEveryFault` | the default model | it runs both scripts there again |
| the Git example; the traced stripefs example | a state budget of 120; two stripes | as before |
| `TestTypeErrorOf...IsScriptError` | deleted with the type inference | their kinds of statements are in `TestInterpreterErrorsExcludeFailAndFileSystemErrors` |
| `mirror-trim-not-repeated` | a title that names the restart | as before. The whole quick suite, whose first finding may be of another workload, was not run with it |
| `recovery-fast-path`, `TestNumberOfExecutions`, `TestUnitsOfAContinuationFollowItsWork` | bounds of 1 finding, 16 executions and 16 units | they are expected failures, at 4, 42 and 17. The looser bounds must still hold |
| CI | `make test`, and the expected failures of the quick suite | it runs both |

Not restored:

- A `cancel` or `resume` of an earlier client that meets upgraded nodes is refused by design, and a batch expires whole, so those two changes to the load stay.
- `TestSelectorOmitsNoExecution` and the tests of late races tested mechanisms that are gone. `TestSecondCrashesIncludeEveryRealOutcome` and
  `TestServerRaceIsFoundAmongManyRanks` test their successors.
- `TestQuickSuiteJudgesFaultBuilds` has a target, but needs hours of CPU time, so CI does not run it. `make race` omits the packages that start no goroutine.
