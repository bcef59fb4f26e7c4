# Masked failures

Found by an independent test at 0f8e7ff. A second mistake behind a `fail` was not reported (also K16).

- Cause: The search continued only if the witness then read more files, and dropped failures of a file that had failed.
- Fix: It always continues, for up to 8 rounds, and drops only findings with a known call at fault.
- Cost: One more exploration per round. Two of 153 scripts gained a finding; that of cesm-pointer_first is a second call of the same update.
- Test: `test/cases/testdata/commands/masked-bug-in-other-file-is-marked-fixed`.
