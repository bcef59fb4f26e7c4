# A pipeline stage with a sleeping thread delayed a sync for 10 s

- **Found by:** the independent test of traced programs at 2ac666b. A regression from bug-tracing-late-readers.md.
- **Symptom:** a correct program under `timeout 8` got no verdict. After that timeout, no later sync waited for its readers.
- **Cause:** a sync waited for every thread of a stage, although one of them had read all input.
- **Fix:** while a thread is blocked in a read of the standard input, the others get 3 s, once. Later syncs wait for the reading thread.
- **Rejected:** never waiting for the others. One of them may print what the first has read.
- **Cost:** a thread that prints a line 3 to 10 s after another has read it now prints after the sync. The coverage reports the timeout.
- **Test:** `TestSleepingThreadOfAReaderDelaysOnlyOneSync`.
