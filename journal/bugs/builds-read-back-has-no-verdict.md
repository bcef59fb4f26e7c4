# Ranks that read back their own writes to a shared file had no verdict

- **Found by:** the independent test of changed builds at dda5e7df (`correct-read-back-in-save-costs-minutes`).
- **Symptom:** `UNKNOWN` for 6 ranks, in a script or in a changed `Save`.
- **Cause:** a read asked for the size twice, and each request conflicted with the extensions of all other ranks.
- **Fix:** if the session has written up to the end of the read since its last barrier, the read asks for the size only up to that end. A file that has never shrunk has that size
  in every order of the extensions, and a truncate still conflicts. After a shrink, the client asks again for the whole size.
  A restart does not hide a shrink: the other metadata server has the shrink count in its backup, and if both copies are lost, the cluster refuses all earlier
  clients. The write of a later client follows every forgotten shrink, so none can lower the size below its end.
- **Cost:** one more request for such a read of a file that has shrunk.
- **Test:** `TestReadOfOwnWriteCommutesWithExtensions`, `TestNoClientSeesARestartResetTheShrinkCount`.
