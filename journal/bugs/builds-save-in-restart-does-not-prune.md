# A `Save` in `restart` did not have to prune

- **Found by:** the independent test of changed builds at 643af658.
- **Symptom:** a library that never pruned in a layout which only `restart` used passed.
- **Cause:** only `save-later` tested pruning, with the layout and the `keep` of `run`.
- **Fix:** `restart-save` continues with the steps of `save-later`, in each directory in which `restart` has saved and has changed no file itself.
- **Cost:** `keep` + 2 small `Save`s after each run of that scenario.
- **Test:** `TestVerdictOfAChangedBuild`; case `builds/save-in-restart-need-not-prune`.
