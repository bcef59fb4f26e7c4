# A read of several ranks is never raced with the last

Found by the independent test of the executions at f4bcaf3.

- **Showed:** a rank that waited for all results passed without its `fsync_dir`.
- **Cause:** no race let third ranks finish first.
- **Fix:** one more race per conflict does.
- **Test:** `schedules/03` in `test/cases`.
