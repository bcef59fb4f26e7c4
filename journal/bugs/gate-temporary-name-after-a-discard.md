# A rule named a temporary path after a discard or a second rename

- **Found by:** the independent test of the gate at 9f9a21be.
- **Symptom:** the rule for a traced program's `log` was `write /tmp` or `write /ready`, and covered the loss of `state`.
- **Cause:** the final name followed one rename of the path, and none if the last file of that path was not renamed.
- **Failed attempt (16a0cc0f):** follow the file through all its renames and links, to the first name that exists at the end and whose files move on to at most
  one other name, or else to the last. The independent test of the gate at 3e5df520 showed that files which are removed through one name then share a rule
  (`clients/rule-covers-files-with-one-trash-name`), and that the time is cubic in the renames of
  a file. 76ef93c has no false pass there, so the attempt was undone.
- **Related** (the independent test of the gate at 3e5df520): since 3775b75a, a rule named the random backup to which the file was renamed later.
- **Fix:** an index of the name changes follows the file for as long as the next name identifies it better. It goes past a name that several files leave for
  different ones. It stops at a name that exists at the end, and before one that only serves to remove files. The index takes linear time.
- **Limit:** one run cannot tell a temporary file that remains from a new file that is rotated to random names and kept. It takes the first, so such a finding is `new`
  (`clients/rotation-to-random-names-is-new`). That is a regression from b8e0d463, whose other choice let a rule for a remaining temporary file cover several files.
- **Two bugs of that fix** (the independent test of the gate at 1fd20f83):
  - A temporary name that existed before the run named each file that was removed later. The file now has the target's name if the source serves several targets,
    or if the program continues before the removal (`clients/stale-temporary-file-makes-a-rule-cover-another-file`).
  - A checkpoint that was removed right after its last rename kept its random name. A file that is created after its target has published an earlier one
    now gets the target's name (`clients/removed-checkpoint-gets-a-random-name`).
- **Cost:** a rule for a rename now names the file, and not its later backup, so it needs `accept` again.
- **Tests:** `clients/rule-covers-a-file-after-a-discard-or-two-renames`, `clients/rule-names-a-random-backup`, `TestFinalPathIsNeitherSharedNorRandom`.
