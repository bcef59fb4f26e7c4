# A name from another module left a script unchanged

- **Found by:** the independent test of the gate's fixes at 1d73f18f.
- **Symptom:** a check that loaded `validate` from a weaker module made its bug `fixed`, and a writer from another module made a new bug `known`.
- **Cause:** the canonical form of a script had the definitions of all reachable files, but not which file a name came from.
- **Fix:** if two files give one name different meanings, the form also has each binding with its file. Other scripts keep their hashes.
- **Test:** `TestCanonicalFormDependsOnTheModuleOfAnAmbiguousName`, `reports/other-module-of-a-load-is-fixed` and `reports/other-module-of-a-load-is-known`.
