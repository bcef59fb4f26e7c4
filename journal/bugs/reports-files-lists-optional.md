# `Files` listed a pending file that the check names but does not require

- **Cause:** the call that repairs a witness implies earlier changes to other files. No crash has that call without them, so no guard shows
  whether they matter, and the string literals of the check decided.
- **Fix:** the confirmation recovers the witness and the nearest crash without the cause, and runs the check on the files of the second with some of
  the first. `Files` gets the minimal sets that fail. The same test replaces "differs after `restart`", and serves checker programs.
- **What failed:** removing the micro-operations of one file from the second crash. The first `create` of stripefs also makes disk changes that later
  files need, so the optional file looked required. Only the files that a client sees can be mixed.
- **Also:** an older version of a manifest fails beside newer data. After a `restart`, a file must also differ from the crash just before the witness.
- **Tests:** `commands/files-lists-optional-file`, `TestFilesOfACheckThatNamesNone`, `TestRequiredFilesMatchEnumeration`.
