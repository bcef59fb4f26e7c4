# A `mkdir` per step on all ranks, with a `restart`, is `UNKNOWN`

Found by the independent test of the verdicts after 5740791; 0f8e7ff passes it. It is the remainder of mkdir-per-step.md.

- **Showed:** a correct program of 4 ranks and 24 steps exceeded the run budget after 613 recordings and 137 s.
- **Causes:** each call below the directory counted as a conflict with the other ranks' `mkdir`, although its own rank had attempted one before.
  Each race was also repeated in five placements, and a `mkdir` by another rank counted as a new outcome.
- **Fix:** after a rank's own attempt, an entry that only `mkdir` changes is no conflict for that rank, provided that the same holds for its ancestors.
  A race is repeated in other placements only if it changes the calls or the order of conflicting changes, the rank of a `mkdir` aside.
- **On the way:** the first half alone left 171 recordings and 41 s, and 100 steps were still `UNKNOWN`.
- **Result:** the recording takes 3 s, and 11 s for 100 steps, which are 2,000 calls (one run each, loaded machine).
- **Test:** `TestCallsAfterAnAttemptedMkdirNeedNoRaces` in `test/schedules`, and `budgets/09` in `test/cases`.
  `budgets/03` found no judged race left to count, and now counts the retained ones too.
