# An accepted risk covered damage of `restart` after a second crash

- **Found by:** the review of the fix in `gate-restart-changes-in-accepted-states.md`.
- **Symptom:** `restart` rewrote a file harmlessly after the accepted second crash. A new call destroyed that file after some of those crashes, and the job was `ACCEPTED`.
- **Cause:** the job compared a crash for each call of `restart` only among the first crashes. Of the pairs, it compared only the witness.
- **Fix:** for each call and path that the last `restart` changes in a failing pair, the job reproduces an early and a late first crash. It then makes the
  comparison of the first crashes on the trace of that restart, including the search for omitted changes.
- **Still open:** one call that is harmless in the compared crashes, and harmful in others (`reports/one-call-of-restart-destroys-a-file-in-some-states`). A proof needs
  the verdict of the check on the repaired state, which has no lazy form.
- **Second bug** (the independent test of the gate at 1fd20f83): only the first group of ranks was compared. Now each is (`reports/damage-of-a-later-rank-group-is-accepted`).
- **Cost:** a job with a failing pair explores two more restarts per failing group of ranks, and two for each further such call.
- **Test:** `reports/changed-file-is-destroyed-outside-the-witness`.
