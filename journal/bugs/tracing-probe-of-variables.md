# The tests of variables refused correct inputs, and missed three kinds of checker

- **Found by:** the independent test of the tracer at 145b4bf2. The refusals are regressions of 422ebdfe.

| symptom | cause | fix |
|---|---|---|
| a checker with `mktemp` in its image and `$USER` or `"_"` had no verdict | the random name differed between the runs with and without the variable | a run that changes its image is compared only by its status and the paths that the image had. `_` is the shell's variable |
| `${PYTHON:-python3}` with `PYTHON=python3` had no verdict | the probe ran the program `1` | a reference whose default equals the user's value does not count. With another value, the checker does need the variable |
| `$PWD` in the help text of a Go program was refused | each text counted as an argument of `os.Expand` | `$PWD` counts only if the program links `os.ExpandEnv`. Other variables in a help text still need `--env NAME=` |

- **Rejected:** a second run without the variable, to discount the names that vary. A name with a process ID or the time can be equal in two runs by chance.
  Removing the probe would let a checker with an empty list of required files pass every state.
- **Test:** `TestCheckerHasNoVerdictOnlyWithoutWhatTheUserHas`, and the case `programs/help-text-with-pwd-is-refused`.

## A comparison with the real values replaces the probe

The probe with the value `1` passed a checker that has `NAME=` anywhere, acts on one value, is compiled, or only tightens the test of a damaged file. It refused
`os.getenv("NAME", "VALUE")` and `mktemp -u`.

- **Cause:** the text of the checker selected the variables, and the probe had neither their values nor damaged files.
- **Fix:** `trace` and `import` run the checker with and without all variables that the sandbox lacks. The states are the first probes of the run without its
  syncs, on the model `unordered`. A difference that repeats three times is bisected to a variable, and the trace stores its name. Only paths that the program has
  used are compared, because any other is absent from all states. The accesses of a failed run are not, because they cannot hide damage.
- **The probe remains** for a checker that cannot run or passes no state, and for a variable with which it fails whatever the image holds, such as the path of a log.
- **`$PWD` through `os.Expand`** was missed because the recorder's own call linked that function into every program. It now uses a pattern.
- **Cost:** up to 48 runs of the checker for each trace, or 512 if a script names a variable: 0.3 s for a small shell checker, and several seconds for one that imports h5py.
- **Format:** the list of surroundings has the new entries `!NAME`.
- **Test:** `TestCheckerHasNoVerdictOnlyWithoutAVariableThatItNeeds`, and the cases `tracing/checker-passes-without-*`.
- **Still open:** `tracing/variable-matters-only-outside-the-sample`. Comparing each run of `check` would need the values on the workers.

## The comparison refused correct checkers

- **Found by:** the independent test of the tracer at 7a74626a. The first three are regressions of 4db698d0.

| symptom | cause | fix | case in `tracing/` |
|---|---|---|---|
| `ERROR` with `GIT_OPTIONAL_LOCKS=0` and `git status` | an access that only the run without the variable makes counted as a need | only an additional access with the variable counts | `variable-that-saves-accesses-is-an-error` |
| `ERROR` for a checker that cannot run on an unreachable state | that error made the comparison inconclusive, and `check` tried the value `1` | such a damaged state is left out. The probe uses only the uncrashed states, so it would add nothing | `unreachable-state-reverts-to-the-probe` |
| `trace` took minutes for a slow or looping checker | only the number of states was bounded | the sample ends after 10 s, or 60 s if a script names a variable. Its timeout follows from the uncrashed runs | none, because it would measure time |
| a checker that reads `$OMP_NUM_THREADS` files passed a broken program | the variables that the sandbox sets were not compared | those of `checkerEnvironment` are, if a script names them | `overridden-variable-is-not-compared` |

- **Cost:** the sample of a slow checker is smaller, and depends on the machine's speed.
- **Still open:** `PATH`, `PYTHONPATH`, `HOME`, `TMPDIR` and `LANG`, and the numbers of threads for a compiled checker.
