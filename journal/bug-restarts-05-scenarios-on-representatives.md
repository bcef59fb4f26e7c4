# The built-in scenarios run on representatives (open)

Found by the independent review of 0f8e7ff. A restarted server that fails only on the tenth of 20 values of a file passes.

- Cause: a scenario is recorded on a whole image, and may depend on all of it.
- Attempt: every scenario also ran after a kill at the end of every client call. The test then passed. Four small jobs of
  `night generate --seed 5511`, with 20 to 158 calls, took 2.0, 3.8, 6.8 and 14.1 core-seconds against 0.7, 2.9, 4.8 and 7.0 (single runs, loaded machine).
  The added work is the number of calls times the size of an image, and it covers no state with a loss. It was dropped.
- The method for `Recover`, a crash per combination of reads, does not apply: each scenario reads whole files, so every job would reach its limit.
- Test: `TestScenarioThatDependsOnFileContentDoesNotPass`, which is expected to fail.
