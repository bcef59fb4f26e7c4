# An accepted risk of a traced program accepted other mistakes

- **Found by:** the independent test of the clients at bccd09f.
- **Symptom:** the entry for an unsynced trailer gave status 0 after the program had lost its only `fsync`.
- **Cause:** without source lines, an ID has only the kinds of two calls and their path patterns. It was bound to code or damage only beside a numbered sibling.
- **Fix:** every such finding needs its Acceptance ID. Its damage is the sequence of calls on each file with the cause's path patterns, which `file_calls_hash` holds.
- **What failed:** the counts and the witness as the damage. The independent test of this fix found that both they and the workload's hash vary with the schedule,
  so no entry applied to a program with concurrent writers. Every mark between two calls of a file varies in the same way. Only counting the syncs of the
  directory accepted a program that had moved them before its renames.
- **Rejected:** adding the file's sequence of calls to the ID. Two programs that write `so2.nc` and `so4.nc` alike would still share it.
- **Cost:** earlier entries for traced programs must be replaced, and again after an edit that changes both the calls and the damage. The run prints the replacement.
- **Changed expectation:** `clients/random-directory-changes-id` and `clients/accepted-risk-covers-other-*` now accept by the Acceptance ID, which begins with the ID.
- **Tests:** cases `clients/traced-acceptance-covers-other-mistake`, `clients/concurrent-trace-stays-accepted` and `clients/acceptance-covers-moved-sync`.
