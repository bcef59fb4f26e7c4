# `Files` omitted the copies of a numbered step

- **Found by:** the independent test of the fixes to `Files` at 298be44.
- **Symptom:** `restart` copied `/ckpt1.partN` to `/workN`. `Files` had only the witness's copy.
- **Cause:** a copy counted only if it had all the numbers of a damaged source.
- **Fix:** a copy with one number counts if the sources have that number at each position at which they have the witness's.
- **What failed:** ignoring the positions with one value. With steps from 0 and only rank 0 damaged, the step numbers then listed intact copies.
- **Open:** a step with the number of the witness's rank still omits copies; `TestFilesListsCopiesIfAStepHasTheNumberOfTheWitnessRank` is expected to fail.
- **Tests:** `TestFilesListsTheCopiesOfDamagedRanks`, and case `commands/07-files-omits-copies-of-a-step`.
