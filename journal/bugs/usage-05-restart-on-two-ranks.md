# A faulty restart passed on two ranks

Found by the independent test of the cluster at 0f8e7ff. A log whose restart revives a record behind a lost one failed on one rank only.

- Cause: the bound of 1,000 crashes counted the product over independent ranks, and no larger workload got a first crash that loses
  one write and keeps the next.
- Fix: the bound applies per independent rank. Each call also gets two crashes that lose only it.
- Cost: included in checks-K4-all-cuts.md.
- Test: `TestSecondCrashOfRestartIsFoundAmongManyCrashes`.
