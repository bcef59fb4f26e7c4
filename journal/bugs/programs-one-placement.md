# Go programs and traced programs passed in one placement

- **Found by:** the independent test of clients and connectors at 76ef93c.

| case | cause | fix |
|---|---|---|
| `one-rank-program-passes-in-one-placement` | only several ranks gave a bound, and `trace --stripefs` tried no placement | the calls of a traced program are repeated in the other placements. A Go program runs once by default, so an untried placement makes it `BOUNDED` |
| `executions-never-place-a-go-program` | the rank of a program could not ask for a placement, so each plan repeated the first execution | the protocol of ranks has that request |
| `setup-script-makes-race-of-go-restart-pass` | the search of schedules used the oracle of `stripefs`, which lacks the program's `Restart`, and claimed all schedules | such a program is at best `BOUNDED` |

- **Failed on the way:** omitting the search for a program with its own `Restart` lost the races that the script's `check` finds.
- **Cost:** `trace --stripefs` and its check have one more execution for each doubling of the changed directories on one server.
- **Still open:** `polling-go-program-hangs-record`.
- **Test:** the cases.
