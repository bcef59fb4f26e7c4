# A `Save` in `restart` could delete the last durable step before its commit

- **Found by:** the independent test of changed builds at 643af658.
- **Symptom:** the job passed if only the `keep` or the layout of `restart` reached that code.
- **Cause:** the scenario `restart-save` promised no step from before the first crash, and `save-again` uses the arguments of `run`.
- **Fix:** its setup has the steps that the library lists after the first crash, unless the script itself has changed files in that directory.
- **Test:** `TestVerdictOfAChangedBuild`; case `builds/save-in-restart-may-destroy-earlier-steps`.
