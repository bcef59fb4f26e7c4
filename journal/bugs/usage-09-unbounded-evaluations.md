# A failing restart that joins unsynced rows had no report

The case of [usage-09-optional-searches.md](usage-09-optional-searches.md) went from 93 core-seconds to over 600.

**Cause.** Two evaluations on which no verdict depends had no bound of their own, and fell back on the stock interpreter for a whole quota each.

- The bare contract has an eighth of the run budget. The lazy check, which needs 5 s and fits the full budget, was abandoned there.
- The limit on the work of all pairs was tested only between cases. The second restart repeats the unsynced appends, so one case here takes minutes.

**Fix.** Both are explorations with a `WorkLimit`: about 8 s on the bare contract, and 100 s for the pairs. The pairs of a job that has a finding
get a quarter, since they can only add causes, and a limit there no longer makes the job evaluate them again on each execution.

| also tried | result |
|---|---|
| no lazy `join` in `restart` | not kept: correct restarts that drop a torn last line need it |
| charging each append for its possible offsets | `restart` stayed within its budget; the first crashes were not the problem |
| one case per size of the truncate | 183 cases, and the first was as costly as before |

**Still open.** The pairs of this job exceed the limit, and the report says so.

**Test.** `usage/09-no-result-for-unsynced-csv`.
