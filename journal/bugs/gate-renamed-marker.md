# `verify` passed a script that only renamed its marker

- **Found by:** the independent tests of the gate's fixes at 1d73f18f, and of clients at 7e523be5.
- **Symptom:** status 0, although the `fsync` was still missing: the check looked for the earlier marker, and so tested nothing.
- **Cause:** the test for a replaced path covered only the damaged files.
- **Fix:** the status is 3 for each path that existed at some time in the earlier run, never exists in the new one, and that `check` or `restart` can look for.
  A name that they take from a listing or a file follows the script. Any other one consists of their literals and of numbers, or a literal selects it
  from a listing. So the literals bound the lookups in all states, also those of `restart`, and the witnesses of earlier releases need no further data.
  A path of `setup` that the new run removes, and that only the earlier run creates again, counts too (the independent test of the gate at a51e94e2,
  `reports/verify-passes-renamed-marker-of-setup`).
- **Failed attempts:** the files of the finding's orderings. Their first names refused a fix with another temporary directory, and their final
  names missed a marker that is published or archived by a rename.
- **Limit:** a name that the check derives in another way, such as by slicing a literal or as a hash, counts only if it is a file of the finding.
- **Cost:** a correct fix has the status 3 if it drops a file that the check still names.
- **Tests:** `TestUnusedPathsAreThoseThatTheCheckCanLookFor`, and in `reports`: `renamed-marker-passes-verify`, `marker-in-a-renamed-directory-passes-verify`,
  `verify-passes-marker-that-is-renamed-later` and `verify-refuses-a-fix-with-another-temporary-directory`.
