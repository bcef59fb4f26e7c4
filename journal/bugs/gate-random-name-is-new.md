# A `mkstemp` name made the finding of an unchanged program `new`

- **Found by:** the independent test of clients at 7e523be5 (`random-temporary-name-makes-finding-new`).
- **Symptom:** each run had another finding ID and other rules.
- **Cause:** a file is identified by its final name, which stays random unless the file is renamed.
- **Fix:** the tracer names a call `mkstemp` if it has the flags and the mode of that function, and a name that can be random. IDs and rules have `{#}`
  for the last 6 to 8 characters of the last long word of such a name.
- **Rejected:** masking every removed file, which would merge the findings of unrelated fixed names.
- **Limit:** two such files with the same remaining name share their rules. A directory, a suffix of six letters and `--stacks` are not covered.
- **Tests:** the case, and `TestSplitRandomName`.
