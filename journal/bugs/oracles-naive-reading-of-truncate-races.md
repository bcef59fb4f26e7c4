# The naive reading lacked the rule for truncate races

Found by `TestEnginesAndOracleMatchReference` with the seeds 97000061, 97000746, 97003132, 97003181 and 97007356: the oracle reported
`racing calls in neither order`, and the naive reading passed.

- **Wrong guess:** a false finding since 7e9348f2. Four of the five seeds fail before that commit too.
- **Cause:** the test was wrong. All five use `strict`, which stripefs does not promise. A write and a racing truncate have returned, and the
  file has the write's size without its data. docs/verdicts.md forbids that, but the naive reading judged each byte and the size separately.
  `crashcut check --contract strict` names the lost write of the chunk. Under `commit` that workload passes, with and without `fsync`.
- **Fix:** `findOrderViolation` searches the orders of the calls for one that explains both. The comparison still goes both ways, and the oracle is
  unchanged. They agree on 5,000 generated races of two to four calls, of which 1,164 have this damage.
- **Test:** `TestTruncateRacesMatchReference`.

## Still open

The search also rejects states that the oracle passes. The oracle skips a race once a later truncate, or a later write that reaches the size, has begun,
and if another call sets the same size without filling the write's range. It also accepts a zero of an overlapping write that has not begun.
The naive reading makes the same exceptions unless `judgesAllRaces` is set.

All observed cases use `strict` or `close`, and no job that passes because of this is known. No fix was tried.
`TestTruncateRaceIsJudgedAfterALaterWrite` is expected to fail.
