# syncfs in a thread hid a missing join

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** a program that printed `saved` before it joined its writer failed with `fsync`, and passed with `syncfs`.
- **Cause:** only `fsync` and `fdatasync` were delayed until the other threads block.
- **Fix:** `sync` and `syncfs` get the same delay.
- **Failed first:** their timeout ended the delays of `fsync` too, so the independent test of this fix hid a missing join behind one `syncfs`.
  They now time out separately (`clients/syncfs-disables-delays`).
- **Still open:** synchronous writes (`clients/missing-join-behind-synchronous-write`). A seccomp filter cannot see a descriptor's flags, so each write would need a notification.
- **Test:** case `clients/missing-join-behind-syncfs`.
