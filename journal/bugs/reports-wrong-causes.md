# Reports named the wrong call, file, finding or advice

- **Found by:** the independent tests of reports, of usage and of schedules at 76ef93c.

| case | cause | fix |
|---|---|---|
| `read-race-names-no-call`, `rank-error-names-no-racing-call` | a read by path is no call of the trace | the event of the error names that read |
| `race-cause-is-reversed` | the racing call can return between the failed lookup and the error | a missing name needs its creation first, and an existing one its removal |
| `race-advice-names-a-restart` | the text for an unsuccessful search assumed a crash | a rank's error has its own |
| `cause-names-a-write-of-the-next-step` | the scan skipped the passing interval between two steps | it also tests the crash before the next call at the witness's line |
| `replay-reports-an-intact-file-as-missing` | a lost file had its last name in the trace | it has the last name that a started call gives it |
| `shared-copy-loop-cannot-be-accepted` | the lost tail of a sector belonged to only one variant of a call of `restart`, so no rule excluded it | it belongs to every variant of that call |
| `coverage-names-an-unknown-finding` | the ID was listed before findings were merged | it is listed when the finding is added |

- **Still open:** a deadlock or a `fail` still has an
  `atomicity` with the end of the trace as its cause.
- **Test:** the cases.
