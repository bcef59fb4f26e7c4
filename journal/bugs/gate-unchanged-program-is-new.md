# The marks of unchanged programs were wrong

- **Found by:** the independent test of clients and connectors at 76ef93c.

| case | cause | fix |
|---|---|---|
| `order-of-tasks-makes-known-finding-new` | relations and offsets describe only the recorded orders | with an equal `tasks_hash` and finding ID, only the calls of the assumptions are compared |
| `varying-output-makes-known-finding-new` | durations, hashes and UUIDs were literal | they become `{#}` |
| `library-fix-changes-workload-of-go-program` | the workload's hash counted the requests that servers receive | it has only the program's own waits |
| `job-page-marks-fixed-cause-undetermined` | one job was compared with the whole baseline | its whole batch is |

- **Still open:** a varying number of up to four digits without a unit, such as a small process ID, is still literal.
- **Test:** the cases, and `TestStablePatternsMatchOnlyOtherRuns`.
