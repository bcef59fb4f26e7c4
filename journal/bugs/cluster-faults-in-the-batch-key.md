# A corrected script did not replace its job if only `--faults` differed

- **Found by:** the independent test of the cluster at 76ef93c.
- **Symptom:** the batch kept failing for a script that no longer existed.
- **Cause:** the text of `--faults` was part of an entry's key, against the manual.
- **Fix:** the key omits it. A submission with `--faults` also clears the key that engine version 6 has used for the same flags.
- **Test:** case `cluster/faults-flag-is-in-the-batch-key`.
