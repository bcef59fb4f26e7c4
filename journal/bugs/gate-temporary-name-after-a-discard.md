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
- **Limit:** one run cannot tell a temporary file that remains from a new file that is rotated to random names and kept. It takes the first, so such a finding is `new`.
- **Cost:** a rule for a rename now names the file, and not its later backup, so it needs `accept` again.
- **Tests:** `clients/rule-covers-a-file-after-a-discard-or-two-renames`, `clients/rule-names-a-random-backup`, `TestFinalPathIsNeitherSharedNorRandom`.
