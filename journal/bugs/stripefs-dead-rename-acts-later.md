# The `rename` of a killed job replaced a later synced file

- **Found by:** the independent test of stripefs at 76ef93c.
- **Symptom:** a listing of the source directory replaced the result that another job had published since the kill.
- **Cause:** the client died with a lock on the source and none on the destination, and whoever met that lock completed the call.
- **Fix:** a step that would take a lock or make the first change returns `EAGAIN` if a helper sends it first. The reply cache gives a live owner the
  same answer, so it starts a new attempt. Each abort makes helpers wait four times as long, up to a minute.
- **Failed attempts:** a wait of at most 2 s, by the owner's own time asleep, let a polling client abort every attempt of a slow one.
- **Cost:** a contended move or `rmdir` can take more attempts.
- **Test:** `TestCallOfKilledClientDestroysNoLaterFile`, `TestMoveOfSlowClientEndsDespiteHelpers`; case
  `stripefs/dead-rename-replaces-later-synced-file`.
