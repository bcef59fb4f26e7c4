# A checker that selects the newest of five files passed

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Cause:** beyond four files, only ascending and descending times were tried.
- **Fix:** the times are rotated, so each file is the newest and the oldest once. In the variant, a checker caught an ImportError; a last
  finder now reports each failed import of the checker's own code.
- **Cost:** n more runs per image for a checker that has the status of n > 2 files.
  Beyond four files, only a run that passes is repeated.
- **Still open:** inode numbers, and a caught import that fails inside a library.
- **Test:** `TestDependenceOnTimesIsRefused`, `TestCaughtImportErrorIsNoVerdict`.
  `TestRequestSetsTheMetadata` expects the rotated order.

With tracing-09-block-counts.md, in single runs on a loaded machine: `sqlite OFF` went from 131 to 277 core-seconds with equal
counts, and the tests of `examples/programs` from 34 to 189 s, because their Git and stripefs checkers use dozens of files.
