# A regression is `known`, and a docstring changes an ID

Found by an independent test of e3184c9. The tests are in `test/cases/testdata/commands`.

- `other-file-behind-same-mark-is-known`: files were compared only between findings with one ID prefix, and the moved `unlink` had changed
  it. They are now compared for every earlier finding of the job with the cause, by base name if the prefix differs.
- `docstring-in-check-changes-id`: a finding without a call at fault hashed the whole `check`. Docstrings are now omitted.
  Such an ID changes once, and its replacement is printed.
- `docstring-revokes-acceptance`, found by the independent test of 01beb19: the code hash of an Acceptance ID had docstrings. The hashes of the
  workload and the assertions now omit them.
- `print-in-check-changes-id`, found by the independent test of that fix: a `print` of literals is now omitted too. Any other argument can fail the check.
- `05-print-in-if` and `08-print-else`, from the next independent test: an `if` still counted its omitted statements, which could give a false `fixed`.
