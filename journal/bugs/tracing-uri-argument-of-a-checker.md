# A URI or `:memory:` counted as a file that the checker needs

- **Found by:** the independent test of the gate at a51e94e2.
- **Symptom:** a checker that runs `sqlite3 "file:$1/disk/db?mode=ro"` or `sqlite3 :memory:` had no verdict.
- **Cause:** the shell of SQLite first opens its argument as a path, and each failed relative open of an argument counted as a missing file of the user.
- **Fix:** an argument with the syntax of a URI or of `:name:` is no path, unless the trace shows that the user has a file of that name.
- **Rejected:** exempting every relative name that the user lacks too. A checker that forgets `$1` before a path could then pass every state.
- **Cost:** none.
- **Test:** `TestCheckerHasNoVerdictOnlyWithoutWhatTheUserHas`; case `tracing/sqlite-checker-has-no-verdict`.
