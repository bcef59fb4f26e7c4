# No job made a synchronous write

- **Found by:** the third independent set of fault bugs (../blind-fault-bugs.md).
- **Symptom:** the quick suite passed a build whose `SyncRange` skipped the mirror.
- **Cause:** no script can call `SyncRange`, and no contract judged it.
- **Fix:** the scenario `sync-range` makes three synchronous writes on empty disks. Each range holds all unsynced bytes, so the contract of `fsync` applies. A build with
  mirrors also gets those crashes without the first stripe's server.
- **Cost:** a few hundredths of a second, which the jobs of a build share. A mirror that no sync reaches now has a second finding with `--faults`.
- **Test:** `TestBugsOfSynchronousWritesAreFoundInAnyJob`.
