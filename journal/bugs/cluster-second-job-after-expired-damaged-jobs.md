# A resubmission made a second job after its damaged predecessors had expired

- **Found by:** the independent test of the cluster at b8e0d463, by reading.
- **Symptom:** a submission's job was damaged and replaced twice. Once the first successor had expired, the same submission made another job beside the current one.
- **Cause:** `findLatestID` derived each ID from the one before, and stopped at the first that did not exist.
- **Fix:** it starts at the latest retained job with the same developer, batch, name and specification. That applies from engine 9, because earlier replicas make the second job.
- **Cost:** an index in memory with one entry per job of a batch. No format changes.
- **Test:** `TestResubmissionFindsTheSuccessorOfExpiredDamagedJobs`.
