# The crashes of a small workload were estimated

Found by the independent test of the cluster at 0f8e7ff. A faulty `restart` passed with 131 crashes, although all are promised up to 1,000.

- Cause: more than 125 micro-operations were taken for more than 1,000 crashes.
- Fix: `listAllSubsets` counts them.
- Cost: up to 1,000 restarts of about 2 ms.
- Test: `TestAllCrashesAreCounted`.
