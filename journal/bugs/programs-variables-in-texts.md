# A Go program and a checker passed without a variable of the user

- **Found by:** the independent tests of builds at e6d85558, and of clients at 7e523be5.

| case | cause | fix |
|---|---|---|
| `programs/variable-in-a-struct-tag-is-dropped` | a short name counted only as a whole constant | the syntax around it identifies it: `:"NAME"` or `:"NAME,` that the recorder lacks, and what `os.Expand` finds in the program's own constants |
| `tracing/checker-passes-without-its-variable` | a missing variable counted only if the checker failed both reference states | the checker runs on those with and without `NAME=1`. Another status or other accessed files give no verdict |

- **Why an experiment:** refusing each named variable would hit `$USER` in the path of a log, and `$DEBUG` before `set -x`. Neither changes what is judged.
- **Other values:** see [the comparison with the real values](tracing-probe-of-variables.md).
- **Cost:** each runner of a checker that names variables of the user makes two runs, and two more per variable. A debugging flag that makes it read more files
  must be unset for `trace`.
- **Test:** the cases, `TestGoProgramNamesShortVariables` and `TestCheckerHasNoVerdictOnlyWithoutWhatTheUserHas`.
