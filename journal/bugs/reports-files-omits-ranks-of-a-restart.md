# `Files` of a second crash omitted the other ranks

- **Found by:** an independent test at da1be9a3.
- **Symptom:** two ranks with the same mistake in `restart`, and a `fail` that names no file. `Files` had only that of rank 0, although the rules named both.
- **Cause:** each rank fails after another first crash. The rules were copied to the other ranks without a restart on real servers, and only such a restart adds files.
- **Fix:** while `restart` changes a file that differs only in numbers from one of a finding, the search reproduces the pairs that the uncopied rules leave.
- **Also:** only the witness had its image compared, so a second damaged file appeared for one rank. Each reproduced pair with new files is now compared. Where
  one restart has the failures of several ranks, a damaged file with all the numbers of the last read one stands for those of the other failing reads.
- **Tests:** `TestFilesOfASecondCrashHasTheCopyOfEachRank`, `TestDamagedFileStandsForThoseOfTheOtherFailingRanks`.
