# Preemption lets no long unit finish

Found by the independent test of the cluster at 0f8e7ff.

- **Showed:** two units of 30 s were stopped 39 times in 160 s.
- **Cause:** the victim was the least preempted unit, which is the oldest.
- **Fix:** a share keeps its oldest leases. Where developers take turns, the oldest unit's turn doubles with each of its preemptions.
- **Rejected:** stopping the youngest overdue unit: while the youngest has run for under 2 s, that is again the oldest.
- **Cost:** on a cluster with one slot, a developer can wait for a whole unit.
- **Test:** `TestLongUnitsFinishBesideEndlessSmallJobs`.
