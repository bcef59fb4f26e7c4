# The races of different phases cancel each other

Found by the independent test of the core at d993e7a.

- **Showed:** an unlocked increment and, after a barrier, an unlocked decrement passed.
- **Cause:** a plan has one race of every phase, so each lost increment came with a lost decrement.
- **Fix:** the first and the last race between two lines are also recorded alone, and their first crashes are judged if the outcome is new.
  Every phase alone would be quadratic, so a bug that needs a race in exactly one inner iteration of a loop with barriers can still pass.
- **Failed attempt:** splitting only plans with a new outcome. A rank can keep what it has read in memory, and make the same calls.
- **Cost:** see core-consumer-of-unsynced-name.md.
- **Test:** `TestBugsThatNeedARaceVariantAreFound/canceling_races` in `cmd/crashcut`. `schedules/race-in-one-inner-phase` is expected to fail.
