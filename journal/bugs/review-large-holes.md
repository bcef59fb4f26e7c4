# Scenarios used no file with over 256 MiB of holes

This is the remainder of limits-09-large-file.md. The mutant `peak-size-not-loaded` passed on a preallocated file of 257 MiB.

- Cause: the snapshot and the oracle of a scenario read every sector.
- Fix: of such a file they read the written ranges, and 640 KiB at both ends of each hole.
- On the way: a write at the end of a 1 TiB hole has a micro-operation per sector, and ended the job with an error. Scenarios
  write at the start of a large final hole instead.
- Cost: not measurable with a hole of 1 GiB.
- Test: `TestScenariosUseAFileWithALargeHole`.
