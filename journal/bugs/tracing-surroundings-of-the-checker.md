# Lists of names decided which missing files a checker needs

- **Found by:** the independent test of clients at 7e523be5.
- **Symptom:** a Node.js checker had no verdict for lack of `package.json`. Other checkers gave wrong verdicts without `../file`, listed files, `.env`,
  `rules.py`, a relative path that they only test, or a variable.
- **Cause:** the observer guessed from a name whether the user or an interpreter had asked for it.
- **Fix:** the trace stores which names exist near the checker. A failed lookup differs from the user's own run exactly if the name exists there, and
  then gives no verdict. A listing shows those names, so their use is such a lookup. Outside the checker's directory only the names that the checker
  mentions are stored, and only its own lookups count, because Git and others search ancestors. A checker that names a variable of the user, and passes
  neither the initial nor the final files, has no verdict. `HDF5_PLUGIN_PATH` is a search path of the local sandbox.
- **Failed attempt:** mapping every ancestor in the sandbox to the user's. `/etc/ld.so.preload` then counted as a file near a checker at the same depth. Above the
  scratch directories a path now counts only if it starts with the checker's, or if the sandbox lacks its first name, below a directory other than the root.
- **Remains:** the patterns still decide for older traces and below a subdirectory. Node.js reads a real `package.json` unasked, so that name counts only if the checker has it.
  A checker that passes without its variable is a known issue: many read `USER` or `DEBUG` harmlessly.
- **Cost:** a trace reveals the names beside its checker. They are an entry of `Workload.Files`, so no format changes.
- **Test:** `TestCheckerHasNoVerdictOnlyWithoutWhatTheUserHas`; cases `tracing/node-checker-has-no-verdict` and `tracing/checker-passes-without-its-neighbor-files`.
