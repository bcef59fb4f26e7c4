# A group of ranks failed because it omitted the restart of another rank

- **Found by:** the independent test of scripts at b8e0d463, in three forms. 76ef93c passes the first two.
- **Symptom:** from about 200 calls on, a correct script had no verdict if rank 0's `restart` repaired a shared file (`audit failed`), regenerated the inputs
  of all ranks (`UNKNOWN`, with all states passed), or removed their stale directories (an unconfirmed failure). A broken one lost its findings.
- **Cause:** a group sees only the dependence of its own ranks. That of rank 0 replaced its own item by one for all ranks, but the failures of the other groups stayed.
- **Fix:** `ListIndependentGroups` first runs the restart of each group after all passing first crashes. If one depends on another, no group is made.
- **Rejected:** a test by each failing group, which is quadratic in the groups. Voiding the results afterwards, because findings and limits do not name their group.
- **Cost:** one more evaluation of `restart` without a second crash, per class of a script that has several groups.
- **Test:** `restarts/rank-group-fails-without-another-restart`.
- **Still open:** a dependence that only a second crash causes is found too late for the other groups, so the job is `UNKNOWN`
  (`restarts/rank-depends-only-after-a-second-crash`). To find it first would take the whole evaluation of the pairs.
