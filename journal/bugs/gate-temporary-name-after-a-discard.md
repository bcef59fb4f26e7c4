# A rule named a temporary path after a discard or a second rename

- **Found by:** the independent test of the gate at 9f9a21be.
- **Symptom:** the rule for a traced program's `log` was `write /tmp` or `write /ready`, and covered the loss of `state`.
- **Cause:** the final name followed one rename of the path, and none if the last file of that path was not renamed.
- **Fix:** it follows the file through all its renames and links, to the first name that exists at the end and whose files move on to at most one other name, or else to the last.
- **Argument:** a name that leads to two names cannot tell their files apart. Always taking the last name would give all files with one name for their backups one rule.
- **Cost:** such programs need `accept` again, as does one that rotates a file to several names.
- **Test:** `clients/rule-covers-a-file-after-a-discard-or-two-renames`.
