# An interrupted move shows two names

A lead of the independent test of plain use at 0f8e7ff.

- **Showed:** after servers restarted without `recover`, or a request of a move failed, the object had both names. Removing one would delete the data of the other.
- **Cause:** only recovery resolves an intent, but the server started with one, and a failed move unlocked the old name.
- **Fix:** `serve` refuses to start with an intent and names `recover`. A client whose move fails after the intent keeps its locks.
- **Cost:** after a failed move, its names, the listings of their directories and, for a directory, further moves of directories are unavailable until recovery.
- **Test:** `TestInterruptedMoveNeverShowsTwoNames` in `cmd/stripefs`.
