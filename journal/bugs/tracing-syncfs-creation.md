# syncfs hid a missing wait

- **Found by:** the independent test of the clients at 96954ca.
- **Symptom:** `mkdir other & sync -f .; echo saved` passed with `--stripefs`.
- **Cause:** `syncfs` became an `fsync` of each file of the observed run, and each of those follows the creation in every schedule.
- **Fix:** it covers the initial files, and those with a call that the caller follows.
- **Test:** `TestSyncfsDoesNotWaitForAConcurrentCreation`.
