# A killed writer's bytes survive `create`

Found by the independent test of plain use at 0f8e7ff.

- **Showed:** after a client was killed inside a write, the next job's `create`, `truncate` and `fsync` left the killed job's bytes in the file.
- **Cause:** a write stores the chunks before the size, and only a shrinking truncate trimmed chunks.
- **Fix:** every truncate trims to the smaller of the two sizes, and the next `fsync` covers each trimmed chunk.
- **Cost:** a truncate that does not shrink now calls every stripe and holds the size's lock. Racing writes repeat.
- **Still open:** without a truncate, a later write beyond the end shows those bytes in its hole (`TestHoleHidesDataOfInterruptedWrite`). No server
  can tell a dead writer from a slow one.
- **Tried for that:** a write that starts beyond the end first trims the chunks, as a truncate to the current size. The test then passed. But a client
  that was killed inside such a write blocked all writers of the file until recovery. The change was dropped.
- **Why crashcut passed it:** every explored crash is followed by recovery, which trims the chunks. A dead client beside running servers is outside the contract.
- **Test:** `TestTruncateRemovesDataOfInterruptedWrite` in `cmd/stripefs`. The extra requests changed the schedule that
  `TestDurableRenameRequiresFileWhoseCreationRaces` pinned by a seed, so it now compares the first five schedules with its race.
