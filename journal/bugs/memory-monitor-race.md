# The memory monitor races with a test

Found by the race detector after 0f8e7ff.

- **Showed:** an intermittent report of a data race in `stripefs/workload`.
- **Cause:** a poll could outlast its recording, and read the limits while a test restored them.
- **Fix:** the monitor copies the limits when it starts.
- **Test:** that package under `make race`, which showed it only in some runs.
