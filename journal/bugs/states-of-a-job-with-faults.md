# `states` refused a job with `--faults`

- **Found by:** the independent tests of clients and of usage at 76ef93c (`clients/states-refuses-job-with-faults`, `usage/states-fails-with-faults`).
- **Symptom:** status 2 for every verdict, although the job had counted those states.
- **Cause:** a job stores only the counts of its executions with a fault, and the traces of its findings.
- **Fix:** the client asks the job's target to record them again, and to write every trace. It explores the failing ones as the job did, and lists them
  after the job's own executions. Their counts must add up to those of the report. The witness of such a state has the trace of its execution.
- **Rejected:** storing the traces. A job can have thousands, and few jobs are listed.
- **Limits:** it needs the class engine, and a target of this release. The state that stands for omitted faults is no crash, and is not listed.
- **Cost:** the command repeats all faults on one core, and holds their graphs in memory.
- **Tests:** the two cases, and `TestStatesOfFaultsReplayWithTheirVerdicts`.
