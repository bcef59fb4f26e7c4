# A truncate that raced with two writes was not judged

Found by the independent test of the cluster at 0f8e7ff. A build that lost a write to a racing truncate passed.

- Cause: only an isolated pair of updates, of up to 64 MiB, was a race.
- Fix: each write is judged with all truncates that race with it, where no other update that has begun explains the size or replaces
  the data. `write-ignores-racing-truncate` is now expected to fail, and `recovery-reads-chunks-for-zeros` has a second finding.
- Cost: Not measurable.
- Test: `TestOracleCoversAllRanksOptionsAndSizes`.
