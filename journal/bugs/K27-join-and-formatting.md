# `join`, `replace` and formatting exhausted the memory

Left open by [K27-oversized-results.md](K27-oversized-results.md).

- **Showed:** a check that doubles a string with `join` ran out of memory, and the job had no result.
- **Cause:** each is one interpreter step, whatever the length of its result.
- **Fix:** `check` and `restart` compute that length from the operands first. From 512 MiB on, the state is unexplorable with its line. That covers `%`,
  `format`, `repr`, `json.encode`, and `str` of a container.
- **Failed on the way:** a limit of 1 GiB still exceeded the 1.5 GB in which the doubling with `+` ends.
- **Cost:** one pass over the operands. The sum of many large values, and a format that repeats one operand, are bounded only by the memory limit.
- **Tests:** `TestOversizedResultIsUnexplorableWithItsLine`, `usage/K27-join-exhausts-memory`.
- **Still open:** the sum (`usage/many-large-values-exhaust-memory`); the repeated operand has a limit now. A count of all allocations would refuse
  correct checks that free their values, and the size of the live heap is not deterministic. Neither was built.
