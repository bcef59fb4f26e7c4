# A program that archived its checkpoint got a finding

Found by the independent test of the cluster at 0f8e7ff. `io.rename` of the checkpoint directory gave `checkpoint lost`.

- Cause: nothing ended the promise of a durable step.
- Fix: a call of the program that moves, removes or changes a step's files, or a directory above them, abandons it. If that is the last
  durable step, the directory is not judged until the next is durable. Other files in the directory abandon nothing.
- Cost: Not measurable.
- Test: `TestProgramMayAbandonItsCheckpoint`.
