# A pipeline stage with a sleeping thread delayed a sync for 10 s

- **Found by:** the independent test of traced programs at 2ac666b. A regression from tracing-late-readers.md.
- **Symptom:** a correct program under `timeout 8` got no verdict. After that timeout, no later sync waited for its readers.
- **Cause:** a sync waited for every thread of a stage, although one of them had read all input.
- **Tried and undone:** giving the other threads 3 s while one is blocked in a read of the standard input (f12982a). The independent test of that
  showed a false pass if a thread prints 4 s later (case `tracing/slow-printing-thread`).
- **Rejected:** never waiting for the others. One of them may print what the first has read.
- **Open.** `TestSleepingThreadOfAReaderDelaysOnlyOneSync` is expected to fail.
