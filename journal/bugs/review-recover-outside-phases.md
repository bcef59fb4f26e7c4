# `Recover` could depend on content that no representative had

Found by the independent review of 0f8e7ff. A `Recover` that refused the tenth of 20 values of a file passed.

- Cause: only the phases ran on lazy disks.
- First attempt (3bb0569): the code before and after the phases ran as two lazy tasks. Its independent test showed that the listings of
  ten servers multiply, so a correct `Recover` that counts its chunks was `UNKNOWN`, and that reads in another goroutine were not explored.
  `stripefs.Recover` has since listed its objects only beside a new disk, where it needs them.
- Fix: `Recover` runs on a whole image, and the reads that the phases do not make there are explored one by one on lazy disks. Each result
  gives another crash, and then each combination does, until none is left. That includes the reads of a disk that `Recover` wraps.
- Open: the search ends at 512 crashes, and omits the size before a `Trim`. Nothing short of running all combinations tells a
  harmless scan from a faulty one, so a limit would make the correct build `UNKNOWN` again. `TestRecoverThatDependsOnSeveralOfManyReadsDoesNotPass` shows it.
- Cost: one more exploration of recovery per execution. A `Recover` that reads the size of each chunk makes seven jobs take 32 core-seconds against 14.
- Test: `TestRecoverThatDependsOnFileContentDoesNotPass`, `TestWrappedDiskThatDependsOnFileContentDoesNotPass`, `TestRecoverThatListsAllChunksPasses`.
