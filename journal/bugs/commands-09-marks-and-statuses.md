# Wrong marks and exit statuses

Found by the independent tests of the commands and of the clients at 0f8e7ff.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `--fail-fast` failed a suite whose findings were all accepted | it compared a partial sum with the acceptance ID | acceptance is undecided until the suite is complete | `TestUnfinishedSuiteMayBeAccepted` |
| an interrupted `submit` exited with 3 after `FAILED`, and left an old JUnit file | it returned before it wrote the reports | it writes them, with 10 s for downloads | `TestSubmitPrintsAReportWhileAnotherJobRuns`, which had expected the wrong status |
| `--detach` exited with 0 although the job ID was not written | the error was dropped, also in `resume` and `continue` | status 2, with the ID in the message | `TestDetachReportsAWriteError` |
| `changes` lacked a job's former finding while another job had its cause | a `known` cause keeps only its current occurrences | the baseline's IDs are `known` unless they have another mark | `TestChangesListAFindingThatAnotherJobStillHas` |
| `--junit /dev/stdout >> log` erased the log | the path was opened again with `O_TRUNC` | the open stream is used | `TestJUnitIsAppendedToStandardOutput` |
| a suite's saved script passed with the flags of its first line | they lacked `--contract` | they have it | `TestSavedScriptNamesItsContract` |

The first fix recognized a suite by its statistics, and failed with `--cache-directory`, which drops them. It now looks at the findings.

Cost: with any unexpired accepted risk, `--fail-fast` does not stop a suite early.
