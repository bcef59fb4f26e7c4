# The remaining bounds of the recorder

Found by the independent review of the limits at 0f8e7ff. Its rows on suspects, omitted executions and timers have files of their own.

| bound | result |
| --- | --- |
| 3 middle roles | deleted: every role runs first and last |
| in-process executions above 4,096 pages are not verified | it hides no failure. The comparison finds a disk call that bypasses the traced disk, and a server in this process is given no other. Every trace is still validated, and the audit replays it |
| equal signatures drop an execution | it hides no failure. The 128-bit signature has each server's order of senders, with the data, paths and names of its disk calls. Servers and ranks are deterministic, so equal histories give the same graph |
| one suspect per line | open. The job fails, but accepting that finding hides a cause that needs a dictated schedule. Causes are known only after the explanation, which the recorder does not run. Test: `TestAcceptedFailureHidesNoScheduleOfItsLine` |
| 4 to 16 executions for races of calls that commute | left open, as described below; fixed in review-untried-races.md |

Such races matter only to the storage system, because the relaxed graph has them for the application. 142 of the 300 jobs of night seed 7311 leave some untried,
and retaining all gives 2,928 executions instead of 1,225. A prototype judged the rest in the recorder with `HasNewFailure`: recording 100 jobs took
116 core-seconds instead of 62, and the slowest 15 s instead of 3, in one unit (one run each, loaded machine). It was not tested against the time bounds of the
fault tests, and is not included.
