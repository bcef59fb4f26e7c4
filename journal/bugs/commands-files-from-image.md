# `Files` comes from the last read, not from the image

Found by the independent tests of 0f8e7ff and e3184c9. slatedb-1625 listed a temporary name and no table. Reading the results of all examples
and night forms showed about 15 more that omitted damaged ranks, steps or files.

- **Cause:** the files of lost calls were added only if the check had last read an unrelated one, and nothing followed damage through `restart`.
- **Fix:** unless the failure names its file, `Files` has every file of which the witness lacks a change that the failure needs, with the
  other calls of that site on which the failing states depend. With a `restart`, the confirmation also hashes all files after it, in the witness
  and in the nearest crash without the cause, and adds those that differ. A finding of a second crash unites the files of all its first crashes.
- **What failed:** a later crash alone as the reference named the intact files of other ranks. A file must also differ from the crash just before.
  The independent test of the fix found intact files that matched only a pattern or a prefix (`commands/files-lists-intact`, `commands/files-lists-unrelated`).
- **Cost:** two or three more images in memory per finding of a script with `restart`. Replay requests and results gain optional fields.
- **Changed expectation:** the upgrade test required the files of 0f8e7ff also of a job submitted after the upgrade. For `lightning-unlink_first`
  those omit the checkpoint that the witness lacks. The test now lists the two added files. Allowing any superset was less strict.
- **Tests:** `testutil.CheckDamagedFiles`, on all night forms, `examples/restarts` and `examples/known-bugs`; `commands/files-after-restart`.
