# A small trace stopped one worker after another

- **Found by:** the independent test of libraries at 76ef93c.
- **Symptom:** a write at an offset of 20 GiB exhausted the memory of each worker that got its unit.
- **Cause:** a unit decoded the trace, and the replies of its target, in the worker's own process. Only the sandbox had limits.
- **Fix:** each slot executes its units in a child process, which the worker kills at `--memory-limit`, on a preemption, and if it ignores its
  timeout. That also covers tally units. A failure is reported only after 100 ms without SIGTERM, which a batch scheduler may send to a child first.
  The payloads that the traces in one process share have BLAKE3 keys, because a developer could construct a collision of XXH3.
- **Cost:** one process per slot. The slots of a worker no longer share graphs or idle targets, and a stopped unit costs the start of an executor and
  its sandboxes.
- **Test:** case `libraries/small-trace-stops-every-worker`, `TestUnitThatAllocatesOutsideItsSandboxIsStopped`.
