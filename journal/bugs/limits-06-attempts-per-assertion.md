# Correct assertions hide a real failure

Found by the independent review of the limits at 0f8e7ff.

- **Showed:** an assertion failed as the first of a check, and passed as the last.
- **Cause:** all lines shared 3 to 12 dictated schedules, and an undecided solver call dropped a line.
- **Fix:** each line gets its own. One for which the solver finds no schedule within its budget keeps the job from passing.
- **Test:** `limits/06` in `test/cases`.
