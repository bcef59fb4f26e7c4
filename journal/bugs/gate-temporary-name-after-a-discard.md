# A rule named a temporary path after a discard or a second rename

- **Found by:** the independent test of the gate at 9f9a21be.
- **Symptom:** the rule for a traced program's `log` was `write /tmp` or `write /ready`, and covered the loss of `state`.
- **Cause:** the final name followed one rename of the path, and none if the last file of that path was not renamed.
- **Failed attempt (16a0cc0f); the bug stays open:** follow the file through all its renames and links, to the first name that exists at the end and whose files move on to at most
  one other name, or else to the last. The independent test of the gate at 3e5df520 showed that files which are removed through one name then share a rule
  (`clients/rule-covers-files-with-one-trash-name`), and that the time is cubic in the renames of
  a file. 76ef93c has no false pass there, so the attempt was undone.
- **Test:** `clients/rule-covers-a-file-after-a-discard-or-two-renames` is an expected failure.
