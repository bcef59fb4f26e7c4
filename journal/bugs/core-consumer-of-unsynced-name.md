# A consumer of an unsynced name passes

Found by the independent test of the core at d993e7a.

- **Showed:** a rank waited for another's rename, and committed a reference to it without an `fsync_dir`. That passed if both directories shared a server.
- **Cause:** a race got other placements only if it changed the calls. The relaxed graph has the failure, but does not order a read after the change that it
  has observed. In its minimal crash the producer has not started, so the dictated schedule refuted it.
- **Fix:** while that graph has an unconfirmed failure, each race is repeated with each unsynced directory of the held rank isolated. Under `ext4-journal` its unsynced files move too.
- **Rejected:** the placements of the refuted schedules. They name no directory, because the lost call has not begun.
- **Cost:** with the three other fixes of this test's races, about 100 examples and night jobs of up to 400 calls keep their verdicts and counts, and take 1% more CPU time.
  Small correct scripts that poll or lock take up to twice as long.
- **Test:** `TestBugsThatNeedARaceVariantAreFound/unsynced_name` in `cmd/crashcut`.
