# A worker's umask changes a checker's verdict

Found by the independent test of the cluster at 96954ca.

- **Showed:** a checker that tests the mode of a file which it has created failed on a worker with umask 027.
- **Cause:** the sandbox inherited the umask.
- **Fix:** it sets 022. With `--disable-sandbox` the checker still has the user's.
- **Test:** `TestUmaskChangesNoVerdict` in `cmd/crashcut`.
