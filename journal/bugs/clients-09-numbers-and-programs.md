# Constant numbers, replaced `run` functions and earlier baselines

Found by the independent tests of the clients and the engine at 298be44. The tests are in `test/cases/testdata`.

- `clients/accepted-risk-covers-other-species` (status 0): without a script, `so2.nc` and `so4.nc` have one pattern. A finding whose file has such
  a sibling now needs its Acceptance ID. Cost: so does one of a traced or Go program with a file per rank.
- `commands/masked-bug-in-numbered-file` (status 0): a masked failure counted as a consequence if its line and its path without numbers were
  equal. The stack and the constant numbers must now be equal too. `commands/second-bug-in-same-file` is the test that K16 lacked.
- `clients/verify-records-script-instead-of-program` (`fixed`): `verify` recorded the script's `run`, which a program had replaced. The sites of
  the calls now tell that, also for fix trials and the workload's hash.
- `clients/upgrade-marks-unchanged-bug-new`: `Files` was compared across releases. An earlier engine's finding with the same site, title and message is now `known`.
