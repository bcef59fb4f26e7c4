# Listings of a checker's own directories were not sorted

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** a checker that replays a copy of the image in listing order failed.
- **Cause:** only the image's initial directories were sorted.
- **Fix:** scratch and temporary directories are sorted too.
- **Test:** `TestOwnFilesAndSocketsBehaveAlikeInEachRun`.
