# EEXIST ordered nothing before an rmdir

- **Found by:** the independent test of traced programs at 2ac666b. A regression.
- **Symptom:** a false finding where the second process to finish gets `EEXIST` from `mkdir` and removes the directory.
- **Cause:** any next call with the same path was taken for the lookup of `mkdir -p`.
- **Fix:** only the `stat` calls and `chdir` count.
- **Test:** case `tracing/mkdir-before-rmdir`.
