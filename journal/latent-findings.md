# Latent findings

## Problem
A missing `fsync_dir` passes where a guarantee orders the names of a directory, and fails on the next build or model.

## Options
| option | result |
|---|---|
| Evaluate each class a second time, without guarantees | Not built. Every correct job would pay twice. |
| Evaluate without any guarantee first, and repeat with them after a failure | A restart that truncates a shared file took 15.5 core-seconds instead of 7.7, and 32 ranks on one file 129 instead of 12. Each page boundary is then a size. |
| The same, but keep the guarantees on contents | Chosen. Those jobs take 8 and 14. |

With the second option and without the second evaluation of pairs, 50 correct jobs of the coordinated night 4401 took 125 core-seconds instead of
124 (`--executions 1`, one run each on a loaded machine). Eight had a latent finding.

Only the first class that breaks an assertion is explained, at the end of the search, and only if no real execution breaks it.

## Limits
- A reliance on atomic sizes or on the order within a sector is not reported.
- An assertion with a real finding hides its latent ones.
- If a pair fails only through a loss of the first crash, the finding names no ordering.
- The fix is not tested.
