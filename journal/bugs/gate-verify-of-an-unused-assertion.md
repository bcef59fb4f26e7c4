# `verify` guessed from paths and bytes whether a script still uses an assertion

- **Found by:** the independent tests of the gate at 9f9a21be and 3e5df520.
- **Symptom:** status 0 for a script that moved its status to another offset or name, so that the check no longer looked at the data. Status 3 for a correct fix
  if another rank won an unrelated race.
- **Cause:** the comparison of the writes and the final bytes of a status file says nothing about the branches of the check.
- **Fix:** package `sensitivity` puts earlier versions of the finding's files into each state of both runs, and runs the check. A version that breaks the failed assertion
  in the earlier script must break it in the corrected one.
- **Failed attempt (ee3b4996):** a complete test replaced the comparison of bytes, which fixed the status 3. The independent test of the gate at 1fd20f83 showed a false pass:
  the assertion can detect the version in an earlier step, or after `setup` (`reports/verify-passes-a-renamed-clean-flag`). The test now only adds rejections.
- **Two more bugs of that commit,** from the same test:
  - A correct atomic replacement had the status 3, because the check reads its backup only while the file is invalid. The test now also tries each version together with
    the files that the earlier run is rewriting in that state (`reports/verify-rejects-an-atomic-replacement`).
  - A check that computes its data took 152 core-seconds. The budget now counts the interpreter's steps, and the same job takes 21 (`reports/verify-of-a-costly-check-takes-minutes`).
- **Rejected:** removing the added syncs again. A fix by a rename or by another order adds none. The tests for vanished paths remain, because a file that the script
  no longer writes is still detected when the test puts it there.
- **Still open:** another winner of a race (`reports/verify-rejects-a-fix-after-another-race-winner`), and a marker that remains (`reports/verify-passes-a-marker-that-remains`).
  Ignoring the states before the first change of the file would reject a fix that delays this change. Also open is a status that only `restart` reads (`reports/verify-passes-a-renamed-status-of-restart`), because only a target can run that function.
  A fix that keeps the old checkpoint (`reports/verify-rejects-a-kept-checkpoint`) fails this test too. Its check is, apart from the names, that of a
  script which no longer removes a marker, so no test can pass the one and reject the other.
- **Cost:** for the result `absent`, `verify` runs the check up to some thousand times in its own process.
- **Tests:** `reports/verify-passes-renamed-intermediate-status`, `reports/verify-passes-a-moved-or-removed-status`.
