# The accepted loss of the last step accepted that of every step

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** status 0 after a traced program had lost the `syncfs` of all its other steps.
- **Cause:** `hashFileCalls` took `syncfs` for a sync of the root directory, so it did not count for a file in a subdirectory.
- **Fix:** it counts for every file.
- **Still open:** a sync that moves behind a marker file, or is no longer waited for (`clients/acceptance-covers-late-sync`). The order between
  processes varies with the schedule, so hashing it would revoke the entries of concurrent programs.
- **Test:** case `clients/acceptance-covers-every-step`.
