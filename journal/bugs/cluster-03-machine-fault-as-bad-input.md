# A killed server or a failing disk ended a correct job as bad input

Found by the independent tests of the cluster (cluster/03) and of disk faults (disks/06) at 0f8e7ff. One SIGKILL to a server of a recording, or
the shutdown of a worker's file system, gave the status `error`, which `resume` cannot continue. Every ordinary exit status of the recorder
was committed as an error of the script.

- A worker withholds the first result with an error. The unit is repeated, on another healthy worker if there is one, and only that attempt may
  commit an error. This covers every kind of unit, the tests of fixes, and faults that nobody has listed. `check` repeats the unit too.
- Under a job, the recorder exits with 125 after a signal, a killed server or an errno of the machine, so those are never committed. A server
  stops at its disk's first resource error, which `io.attempt` could otherwise catch.

Classifying by errno in every reply of a target was tried and dropped: stripefs uses `ESTALE`, `EUCLEAN`, `EAGAIN` and `EIO` for logical errors.
The messages of the two attempts are not compared, because they can hold temporary paths.

Cost: a unit with an error runs twice, with 0.5 s between the attempts on a cluster.

Tests: `TestErrorIsCommittedOnlyByASecondAttempt`, `TestErrorIsConfirmedOnAnotherWorkerIfThereIsOne`, `TestErrorThatDoesNotRecurEndsNoJob`,
`TestSignalDuringARecordingIsNoErrorOfTheScript`.
