# A late Python import hid a missing wait

- **Found by:** the independent test of the clients at 0f8e7ff.
- **Cause:** the import lists a directory in which the child has created a file after its sync, and no log shows whether a program uses a
  listing.
- **Fix:** with `--stripefs`, a sync is delayed until all processes block, so the observation comes first unless it is a wait.
- **Cost:** 2 s once for a program that polls, such as any with MPI. These delays then end.
- **Test:** `TestSyncOfAnotherThreadPrecedesOnlyCallsThatWaitForIt`.
