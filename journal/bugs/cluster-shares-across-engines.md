# During an upgrade, a new job got no slot

- **Found by:** the independent test of the cluster at 7e523be5.
- **Symptom:** beside long units of two engine versions, an interactive job was still queued after 40 s.
- **Cause:** the shares were computed over all slots, so each unit that could be stopped was on a worker of the other engine.
- **Fix:** each share counts its leases and ready jobs per engine version. Entitlements, deficits, turns, victims and the claim to a free slot use the counts of one version.
- **Failed attempt:** only the choice of the victim per version. The claimant's leases of the other version still counted as its share (the independent test of the cluster at fb13d592).
- **Limit:** an engine version with one slot now behaves as a cluster with one slot, where the classes [take turns](cluster-classes-on-one-slot.md).
- **Test:** `TestSlotsOfEachEngineAreSharedSeparately`, `TestLeasesOfAnotherEngineDoNotCountTowardAShare`.
