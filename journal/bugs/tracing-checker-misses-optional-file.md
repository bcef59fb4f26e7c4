# A checker had no verdict for a file that it did not need

- **Found by:** the independent test of tracing at a47af49.
- **Symptom:** no verdict if the checker put its own directory on `PATH`, ran `cp -a`, or tried to open the journal of an image that it had copied to its working directory.
- **Cause:** each failed lookup there counted as a file of the user, and `/etc/xattr.conf` was not a known setting.
- **Fix:** a miss is discarded if the same process then finds the program in a directory of programs. A name that the traced program uses and the final files lack is optional. The setting is listed.
- **Cost:** an optional file in the working directory that the traced program never uses still gives no verdict, because it cannot be told from a file of the user.
- **Test:** `TestOwnDirectoryOnPathMattersOnlyForAMissingProgram`; in `tracing/`, the cases `checker-directory-on-path-has-no-verdict`, `checker-with-cp-archive-has-no-verdict` and `recovery-in-working-directory-has-no-verdict`.
