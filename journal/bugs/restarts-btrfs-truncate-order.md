# stripefs declared a guarantee that it breaks on btrfs

Found by the 5,000 scripts of the seeds 7310000 to 7314999 against enumerated pairs of crashes: 17 missed an outcome, all with `btrfs` on the storage servers.

- **Showed:** a file of 700 bytes is truncated to 0 and written up to offset 300. Real servers can leave 300 old bytes and then zeros. Neither the contract graph nor
  the pairs of an execution had that, so a check that rejects it could pass.
- **Cause:** `OrdersTruncate` was declared for every model, after the previous run of this comparison. On btrfs the size of a truncate can persist without its discard, and the
  later write then uncovers the first removed bytes. A job withdraws a guarantee that `run` breaks, but not one that only the calls of `restart` do.
- **Fix:** stripefs does not declare it with `btrfs` storage.
- **After it:** the 17 seeds pass, and so do 5,000 fresh ones, 8420000 to 8424999, with `-pair-limit 5000`: 5,175,874 pairs and 54,454 outcomes.
- **Still assumed:** a declaration holds for sequences of calls that only `restart` makes. Two real restarts per job audit that, and this comparison tests it for stripefs.
- **Test:** `TestSecondCrashesIncludeTheBytesThatReturnAfterATruncateOnBtrfs`.
