# A change never runs between inner repetitions of a read

Found by the independent test of the core at d993e7a.

- **Showed:** a loop that only reads one path passed, although it fails if the fourth and the fifth result differ.
- **Cause:** reads of one line and path with no call between them have one segment ID, and the hold of the change ended after the first.
- **Fix:** a race can name the number of finished reads. Each number is recorded, and its first crashes are judged if the outcome is new.
- **Rejected:** a segment per read, with which every iteration of a polling loop would be judged.
- **Cost:** see core-consumer-of-unsynced-name.md.
- **Test:** `TestBugsThatNeedARaceVariantAreFound/repeated_read` in `cmd/crashcut`.
