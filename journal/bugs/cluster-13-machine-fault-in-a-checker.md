# A fault of the machine inside a checker became a finding

Found by the independent tests at 0f8e7ff: a killed child (cluster/13, operations/10), a bad sector (disks/07), and a lack of scratch space between
two polls (tracing/K15). The observer saw only the first process's signal, and five errnos of calls that allocate. A run now has no verdict if
any of its processes meets one of these:

| fault | how it differs from the checker's own doing |
|---|---|
| a signal | `si_pid` is none of the checker's tasks |
| SIGKILL, which ptrace does not stop | no task has requested it for that process. After a kill by group or pidfd, any SIGKILL counts as its own |
| `EIO`, `ESTALE`, `EUCLEAN`, `EBADMSG`, `ENFILE` | the result of every observed call is read. A terminal's `EIO` is exempt |
| a short write | the file is a regular one |
| SIGBUS | the page is within the file. Past its end, the cause is a short file in the image, which is a verdict |

The reads of a widened run do not stop, so the observer reads each installed file of such a run once itself. A transient error there is missed.
The test of a checker's own kills also showed that a child killed during its search of `PATH` counted as a missing program; it no longer does.

Cost: a second stop for each observed call.

Tests: `internal/checker/fault_amd64_test.go`.
