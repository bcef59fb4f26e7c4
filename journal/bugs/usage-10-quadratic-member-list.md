# A correct restart of 16 ranks has no verdict

Found by the independent test of ordinary use at 0f8e7ff.

- **Showed:** a backup of 16 ranks with 6 chunks each was `incomplete` after 180 s on four cores.
- **Cause:** `listBoundaryMembers` copied its whole list for each pair of a class and a call family. A profile had 85% of
  the time there, in one unit. The first guess, solver work without a budget, was wrong.
- **Fix:** it appends. The members are the same, and the job passes in 52 s with `--parallelism 1`.
- **Test:** `TestBoundaryMembersNeedLinearAllocation` in `internal/job/lifecycle`.
