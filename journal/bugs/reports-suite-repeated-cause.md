# A suite left the workloads that repeat a cause unexplorable

- **Found by:** the review of the manual's definition of unexplorable at 96954ca.
- **Symptom:** a suite whose findings were all accepted exited with 3, although no budget had ended.
- **Cause:** only the first execution with a cause ran as a job. A failing workload on a model that exposes stale data was replaced by one on the default model.
- **Fix:** every failing execution runs as a job, whose blobs stay in the unit's scratch directory unless a finding names its trace. A workload on such a model
  is counted beside its replacement. If a kill does the damage there that a power loss does in the replacement, the states count for that finding.
- **Cost:** on 282 sampled workloads, four mutants took 62, 74, 56 and 127 core-seconds instead of 72, 67, 49 and 52 (one run each, on a loaded machine). The last fails nearly
  every workload. Three kept their findings, and one gained that of a second crash on such a model. A passing suite does the same work as before.
- **Also:** `TestSamplesOfEverySuiteFamilyCanBeRecorded` is no longer parallel. Its in-process recorder took the `time.AfterFunc` of another test's process pool for a server's.
- **Test:** `TestSuiteCountsWorkloadsThatRepeatACause`.
