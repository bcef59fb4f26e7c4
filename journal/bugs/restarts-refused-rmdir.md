# A refused rmdir of a shared directory hid that ranks depend on each other

- **Found by:** the independent test of restarts at 76ef93c.
- **Symptom:** a `restart` whose last rank removes a shared directory passed although it was broken, and its correct form failed the audit.
- **Cause:** `removeNode` read the entries of the directory without `admitPath`. In a group, the other ranks' files remained, so the call was always refused.
- **Fix:** `rmdir`, and a `rename` onto a directory, report that directory as listed. No other call reads entries without `admitPath`.
- **Cost:** such a script is evaluated for all ranks together.
- **Test:** `TestDividedSecondCrashesIncludeEveryRealOutcome`; case `restarts/refused-rmdir-hides-dependent-ranks`.
