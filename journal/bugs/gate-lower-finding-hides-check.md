# A known finding of the file system hid a new bug of the script

- **Found by:** the independent test of the gate's fixes at 1d73f18f.
- **Symptom:** `--fail-on new` passed a script that always wrote wrong data, if the baseline had a lower finding that lasts to the end of the run.
- **Cause:** the check is not evaluated in the states of a lower finding. One without orderings was `known` by its ID and files, whatever the script did.
- **Fix:** after an edit of the script, such a finding is `undetermined` in every layer.
- **Test:** `reports/known-lower-finding-hides-new-check-failure`.
