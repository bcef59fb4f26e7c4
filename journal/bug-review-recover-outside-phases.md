# `Recover` could depend on content that no representative had

Found by the independent review of 0f8e7ff. A `Recover` that refused the tenth of 20 values of a file passed.

- Cause: only the phases ran on lazy disks.
- Fix: the code before and after the call of `task.RunProgram` runs on lazy disks too, and each distinct result gives a candidate. The
  stack of a disk call tells whether it belongs to a phase; those calls, and the calls of other goroutines, go to the initial image.
- On the way: `stripefs.Recover` exceeded the run budget, because it listed the objects of all twelve servers. It needs them
  only beside a new disk, and now lists them only then.
- Open: a disk that `Recover` wraps for its phases, and `Recover` after a second crash, still have representatives. Exploring the wrapper would
  branch on each size of each chunk. `TestWrappedDiskThatDependsOnFileContentDoesNotPass` shows it.
- Cost: 225 core-seconds against 223 for the 80 jobs without `restart` among 100 of `night generate --seed 4101` (one run each, loaded machine).
  A `Recover` that scans its disks outside the phases is `UNKNOWN`.
- Test: `TestRecoverThatDependsOnFileContentDoesNotPass`.
