# Two jobs that create one checkpoint parent get `EEXIST`

A lead of the independent test of plain use at 0f8e7ff.

- **Showed:** `Save` failed if another job created a common parent between its look-up and its `mkdir`.
- **Fix:** `Save` accepts `EEXIST`, and still syncs the parent. If the name is a file, the next call fails.
- **Test:** `TestSaveAcceptsConcurrentlyCreatedParent` in `cmd/stripefs`.
