# A restart of all coordinators emptied the list of lost workers

From the project's own records.

- **Showed:** after a power loss, `nodes` did not name the workers that had not returned.
- **Cause:** the list was only in the coordinators' memory.
- **Fix:** each coordinator writes it to `DIR/workers-v1` when a worker comes or goes.
- **Cost:** at most one write per heartbeat interval. After a restart with a single worker left, a job's error can wait 2 minutes for a second one.
- **Test:** `TestLostWorkerStaysListedAfterAllCoordinatorsRestart`.
