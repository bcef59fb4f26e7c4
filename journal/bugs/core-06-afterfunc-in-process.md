# StartInProcess drops the work of time.AfterFunc

Found by the independent test of the core at 0f8e7ff.

- **Showed:** a server that rewrites a value in place a minute later passed.
- **Cause:** only server processes searched the heap profile for the allocation of a timer.
- **Fix:** servers in the recorder's process do so too, for the first 256 requests of each kind in that process, and the recording is refused.
  The profile belongs to the process, so later recordings in it can be refused as well; the error names the line.
- **Rejected:** a count per server, as in a server process. The profile slows all goroutines, and a suite starts thousands of servers.
- **Open:** a first `time.AfterFunc` in a later request is missed, unless it fires during the recording. Go has no list of timers.
- **Cost:** recording 40 jobs of night seed 7311 takes 43 and 45 core-seconds instead of 40 and 41 (loaded machine).
- **Test:** `core/06` in `test/cases`.
