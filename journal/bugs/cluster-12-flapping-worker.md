# One restarting worker leaves a job incomplete

Found by the independent test of the cluster at 0f8e7ff.

- **Showed:** a unit lost the same worker 20 times.
- **Cause:** that worker was idle after each restart, and got the unit again.
- **Fix:** from a unit's third loss, its job avoids the lost workers while there are others.
- **Cost:** such a job may wait for a busy worker.
- **Test:** `TestRestartingWorkerDoesNotEndAJob`.
