# Two directories were not always joined apart from a third

Found by the independent test of the fixes 01 and 10. A `restart` renamed between two directories without a sync, and recorded that in a third.
It passed if it had made them in a certain order, or if `setup` had made over four whose paths differ only in digits.

- Cause: placements by one bit of an index cover only pairs, and numbered directories moved together.
- Fix: placements also use the parity of any two bits. That applies to the new directories of a second trace with a rename across directories,
  and to the numbered ones of `setup`.
- Open: beyond four directories, those that are numbered by rank or made by `run` still move together. With 64 of them, each
  `restart` that renames would need 28 more executions.
- Cost: up to 6 more executions for six numbered directories, and 14 second traces in place of 8 for six new ones.
- Test: `TestTwoDirectoriesOfRestartAreJoinedApartFromAThird`, whose subtest `one per rank` is expected to fail.
