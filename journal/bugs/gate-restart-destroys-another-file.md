# An accepted risk covered a `restart` that destroys another file

- **Found by:** the independent test of the core at 7e523be5 (`accepted-risk-covers-file-that-restart-destroys`, `accepted-pair-hides-second-assertion`).
- **Symptom:** `file /log may be damaged` accepted a later `restart` that empties `/model` after the loss of the log. `--fail-on new` passed too.
- **Cause:** the rules named only the file that the check had read last. The search past a failure skips whole lines, and runs only for first crashes.
- **Fix:** the life cycle search compares the image of each witness with that of the nearest passing crash. The lazy evaluator also logs the changes
  of `restart` after all failing first crashes, and one crash is compared for each of them. A file that fails the check by itself, and
  that `restart` has changed, needs `file PATH may be damaged by restart`. That does not depend on the form of the check.
  No such rule is needed if the check has failed on the only damaged file, so most earlier rules stay sufficient.
- **Rejected:** the plain rule for such files. A check that reads `/model` last already gives it to the harmless version.
- **Cost:** about six images in memory for each finding of a script with `restart` and for each such crash: 3% on 28 failing scripts.
- **Limit:** of the pairs of crashes, only witnesses are compared. See `gate-restart-changes-in-accepted-states.md`.
- **Tests:** `reports/accepted-risk-covers-file-that-restart-destroys`, with five forms of the check after one and two crashes, and
  `reports/restart-destroys-a-file-outside-the-witness`.
