# `Files` omitted the copies of a numbered step

- **Found by:** the independent test of the fixes to `Files` at 298be44.
- **Symptom:** `restart` copied `/ckpt1.partN` to `/workN`. `Files` had only the witness's copy.
- **Cause:** a copy counted only if it had all the numbers of a damaged source.
- **Fix:** if the witness's assertion fails on a file that its image shows as damaged, `Files` has each file on which that assertion fails in any state.
- **What failed:** matching the numbers in the names of copies and sources. Every variant listed intact copies, or omitted some if a step had the number of a rank.
- **Tests:** `TestFilesListsTheCopiesOnWhichTheAssertionFails`, and case `commands/07-files-omits-copies-of-a-step`.
