# A paused `Save` destroys the steps of its successor

Found by the independent test of the clients at 298be44.

- **Showed:** a job was stopped inside `Save`, a second one saved two steps, and the first continued. It truncated or pruned those steps, or replaced the manifest.
- **Cause:** `Save` reads the manifest once and then acts on paths. Nothing excluded a second job.
- **Fix:** `Save` acquires a fence for its directory on both metadata servers, which then refuse the path operations of earlier holders. A superseded
  client can still release its locks, and write to the files that it has created. Its successor has removed those, or found them committed.
- **Rejected:** reading the manifest again only narrows the race. Unique names for each attempt change the documented layout. A lock would outlive a killed job.
- **Cost:** two requests per `Save`, and no disk call. Servers and clients must be upgraded together. A resumed job that starts a new `Save` supersedes
  its successor in turn, whose current `Save` then fails without loss.
- **Why crashcut passed it:** a recording has one job.
- **Test:** `TestPausedSaveChangesNoStepOfItsSuccessor` in `cmd/stripefs` pauses each rank before each of its requests.
