# A dead job's delayed write overwrites a committed step

Found by the independent test of plain use at 0f8e7ff.

- **Showed:** a request of a killed `Save` arrived after a second job had committed the same step, and changed its data.
- **Cause:** `Create` keeps the ID of a leftover file, and a storage server applies any write for that ID. The temporary manifest had the same fault.
- **Fix:** `Save` first removes the leftover step directory and temporary manifest. No ID is reused, so the late write makes only an orphan chunk, which recovery deletes.
- **Cost:** one listing per `Save`. The seeded bug `leftover-trusted` now also skips the removal, since it is harmless otherwise.
- **Test:** `TestDelayedWriteOfInterruptedSaveChangesNoCheckpoint` in `cmd/stripefs`.
