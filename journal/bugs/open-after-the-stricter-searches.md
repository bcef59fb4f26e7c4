# Five bugs that remain after the stricter acceptances and searches

Found by the independent test of the fixes at f1aea96. No repair was tried. Each has an expected failure in `test/cases`.

| case | cause | why the fix stays |
| --- | --- | --- |
| `clients/acceptance-covers-other-range` | `hashFileCalls` has the names of calls, but no offsets, which vary between traces. | The bug is older than the fix. It was narrowed later; see `reports-accepted-range.md`. |
| `clients/dated-file-revokes-acceptance` | It hashes exact paths, since 184b6aa. | With patterns, accepting `so2.nc` accepted `so4.nc`. |
| `clients/smaller-fix-is-unverified` | Each process counts as a rank, and a link as a move, since 3782d5b. | Fewer ranks or a narrower `--server` gave a false `fixed`. |
| `budgets/slow-scrubber` | Idle timers count toward `lateWorkLimit`, since d019c44. | The earlier pass had skipped the later files. |
| `budgets/unused-directories` | Each directory is placed alone, since 1f30348. | Without that, or with a bound on it, a missing `fsync_dir` passed. |
