# A build chose which calls a script had made, and no read of `run` was judged

- **Found by:** the independent test of changed builds at dda5e7df (`call-that-returns-before-it-is-traced`, and its leads on `io.read` and on pruning), and variants of those.
- **Symptom:** `PASSED` for a build that traced a further call (a `rename` that first unlinks), another path, or an error that it then hid; for an `open` without a record; and
  for stale reads or a barrier that did not wait. A removal by `Save` before its record counted as the program's.
- **Cause:** the interpreter only added missing records to those of the build. The first record of a `Save` took the script's line. A trace holds no result of a read.
- **Fix:** the interpreter traces each call itself, with the script's arguments and the result that the script receives. The build's records inside it are dropped, so they
  permit nothing, and lend only IDs, which the oracle compares with the paths. `Save` keeps its inner records, which are the library's.
  The model of `restart` also follows `setup` and `run`. It predicts a read only if the earlier changes of different ranks are separated by barriers or commute, and no other rank
  changes that object between the same barriers. Every schedule then has that result, also with a client cache. A wrong result adds a call to the trace, at which the oracle fails,
  so earlier traces and those of correct builds are unchanged.
- **Later fixes:** [Go programs](builds-records-of-a-go-program.md), and [reads after a `Save` or a race](builds-reads-after-a-checkpoint.md).
- **Cost:** within the noise: 30 scripts of a coordinated night and the examples took 97 core-seconds against 102. A judged read builds its expected bytes once.
- **Test:** `TestRecordsAreThoseOfTheScript`, `TestResultsInRunAreJudged`, `TestUnchangedBuildHasNoWrongResult` (once run with 20,000 seeds).
