# A missing barrier gets the advice "No sync or barrier helps"

Found by the independent test of the core at 96954ca.

- **Showed:** with `--skip-fix-tests`, if the finding came from an execution that runs the ranks one after another.
- **Cause:** messages through a server ordered the two calls in that execution, which the advice took for an order of the program.
- **Fix:** it uses the test behind `Unordered`: calls of different ranks are ordered only by a barrier. IDs do not change.
- **Test:** `TestAdviceNamesTheBarrierOfRanksThatRanInTurn`.
