# The scenario `overwrite` used only two stripes

Found by running the design bugs with files of 40 MB at 96954ca: `mirror.write-before-copy` passed.

- **Cause:** the scenario wrote the first and the last bytes of a file. The bug needs a write to a stripe whose replica the crash has lost, and in
  the small workload that stripe held the end of the file.
- **Fix:** it writes to every stripe that the file has.
- **Cost:** up to nine more writes in that scenario; see oracles-02-long-reads-after-a-race.md for the sum.
- **Test:** `TestMirrorBugsAreFoundInLongerFiles` in `test/designs`.

Two other design bugs passed in those runs, and rightly: their code does not run if every write has 40 MB. A client cache flushes
above 1 MiB, and a log is bypassed above 16 MiB. With a file of 40 MB and writes of 2 kB or 2 MB, `client-cache.barrier-without-flush` and
`storage-log.replay-unsynced` fail.
