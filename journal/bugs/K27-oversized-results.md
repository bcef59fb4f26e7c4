# One interpreter step exhausted the memory

From the project's own records at 0f8e7ff.

- **Showed:** a check that doubled its data ran out of memory. So did `extend`, `+=`, `union` and `*args` on a huge range, and `variable * n`.
- **Cause:** an operation is one step whatever its size. Only `[...] * n` had a limit, and not in the copy of `check` that runs a final loop.
- **Fix:** the compiler passes an operand of each such operation through a wrapper. An oversized result makes the state unexplorable with
  its line, and copying counts one step per 4,096 elements. The lazy evaluator leaves these states to the stock interpreter.
- **Failed on the way:** the lazy evaluator still gave `union` its range, and that test took 94 GiB. One limit of 256 MiB on the result
  would refuse a header before a large file, so the limit is on the shorter operand.
- **Cost:** one call of a built-in function per `*`, and per `+` without an integer literal, also in a recording; not measured. `check` and
  `restart` can no longer concatenate two values of 256 MiB each.
- **Still open:** `join`, `replace` and formatting have no limit (`usage/K27-join-exhausts-memory`), nor has the sum of many large values.
- **Tests:** `TestOversizedResultIsUnexplorableWithItsLine`, `usage/K27-concatenation-exhausts-memory`.
