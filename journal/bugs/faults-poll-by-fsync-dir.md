# With `--faults`, a poll with `fsync_dir` ended the job in an error

- **Found by:** the independent test of changed builds at 643af658.
- **Symptom:** a rank that waited for the directory of a killed rank exceeded the limit of 250,000 calls. 76ef93c passed the script.
- **Cause:** since 06f771a9, `isPolling` counted no `fsync_dir`, even if it was refused.
- **Fix:** a refused `fsync_dir` is a poll, like any other refused call on a name.
- **Test:** `TestPollByARefusedCallIsEnded`; case `builds/poll-by-fsync-dir-is-an-error-with-faults`.
