# A collective checkpoint in a restart is an error

- **Found by:** the independent test of scripts at b8e0d463.
- **Symptom:** if each rank of `restart(io, rank)` calls `io.checkpoint` for one step, the second is refused: `step N is already committed`.
- **Cause:** the calls of `restart` run in turn, in a job of one rank, so the first commits a step of that rank alone.
- **Open:** a fix must suspend each rank at the call, in the stock interpreter, the lazy evaluator and the groups of ranks.
- **Rejected:** leaving the whole save to the last rank. The earlier ranks would continue before the commit, and one that then removes its log would get a false finding.
- **Test:** `restarts/collective-checkpoint-is-an-error`, which is expected to fail.
