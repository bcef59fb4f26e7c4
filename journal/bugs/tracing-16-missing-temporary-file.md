# A file missing from the checker's `/tmp` counted as missing software

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** a real bug ended the job with an error.
- **Cause:** only `TMPDIR` and the working directory counted as the checker's own.
- **Fix:** a new name in `/tmp` or `/dev/shm` counts too, in a run that has used the image. A file that the sandbox hides is still refused.
- **Test:** `TestOwnFilesAndSocketsBehaveAlikeInEachRun`.
