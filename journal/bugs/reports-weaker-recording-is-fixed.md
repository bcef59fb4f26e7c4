# A narrower or weaker recording counted as a fix

- **Found by:** a lead of the tests at 96954ca (`--server`), and the independent test of the clients at bccd09f (waits).
- **Symptom:** `--baseline` marked an unchanged mistake `fixed` after `--server disk=data` became `disk=data/logs`, after a delay of `trace` expired,
  and after the program gained shared memory. `record --ranks` with fewer ranks has the same effect.
- **Cause:** each of those changes the hash of the workload, which is all that evidence required of a recording, apart from `--exclude`.
- **Fix:** the configuration has the number of ranks, and the patterns of the files that a program changes. A cause is `unverified` with fewer ranks,
  without a change to one of its files, or with a new or larger coverage entry for a limit of `trace`.
- **Rejected:** comparing the traced directories. Nightly jobs use temporary ones.
- **Cost:** a real fix that removes a process, or no longer changes the file, is `unverified`. The JSON has two more optional fields.
- **Tests:** `TestWeakerRecordingIsNoEvidenceOfAFix`, and case `tracing/narrower-server-is-no-fix`.
