# The tests of variables refused correct inputs, and miss three kinds of checker

- **Found by:** the independent test of the tracer at 145b4bf2. The refusals are regressions of 422ebdfe.

| symptom | cause | fix |
|---|---|---|
| a checker with `mktemp` in its image and `$USER` or `"_"` had no verdict | the random name differed between the runs with and without the variable | a run that changes its image is compared only by its status and the paths that the image had. `_` is the shell's variable |
| `${PYTHON:-python3}` with `PYTHON=python3` had no verdict | the probe ran the program `1` | a reference whose default equals the user's value does not count. With another value, the checker does need the variable |
| `$PWD` in the help text of a Go program was refused | each text counted as an argument of `os.Expand` | `$PWD` counts only if the program links `os.ExpandEnv`. Other variables in a help text still need `--env NAME=` |

- **Rejected:** a second run without the variable, to discount the names that vary. A name with a process ID or the time can be equal in two runs by chance.
  Removing the probe would let a checker with an empty list of required files pass every state.
- **Test:** `TestCheckerHasNoVerdictOnlyWithoutWhatTheUserHas`, and the case `programs/help-text-with-pwd-is-refused`.

## Still open

`tracing/checker-passes-without-an-assigned-or-strict-variable` is expected to fail, as it would at dda5e7df and 76ef93c. No fix was tried.

- `readsVariable` ignores a name if `NAME=` occurs anywhere. Without that rule, `LD_LIBRARY_PATH=$LD_LIBRARY_PATH:/opt/lib` would need an exemption of its own.
- The probe runs only on the initial and the final files, on which a stricter test passes too.
- If a checker changes its image, the probe does not compare its lookups of absent files.
