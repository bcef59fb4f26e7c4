# A `rename` waited for a storage server that was down

- **Found by:** the review of the fix in stripefs-late-truncate-after-rename.md. It is a regression since 76ef93c.
- **Symptom:** after a client had been killed in a write, each rename of that file or of any directory waited up to ten minutes.
- **Cause:** the list of unfinished writers was resent until each storage server had answered.
- **Fix:** it is sent twice, because the first connection may be from before a restart. A server that is down needs no list: its connections, and the late requests in them, are gone.
  That also skipped one which only this client could not reach: see stripefs-reset-taken-for-restart.md.
- **Cost:** none. A server that is paused, or whose host drops packets, still delays such a rename.
- **Test:** `TestRenameWaitsForNoStorageServerThatIsDown`; `TestRenameWaitsForNoPausedStorageServer` is expected to fail.
