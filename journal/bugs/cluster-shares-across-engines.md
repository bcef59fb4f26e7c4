# During an upgrade, a new job got no slot

- **Found by:** the independent test of the cluster at 7e523be5.
- **Symptom:** beside long units of two engine versions, an interactive job was still queued after 40 s.
- **Cause:** the shares were computed over all slots, so each unit that could be stopped was on a worker of the other engine.
- **Fix:** preemption divides only the slots that the waiting job can use.
- **Test:** `TestSlotsOfEachEngineAreSharedSeparately`.
