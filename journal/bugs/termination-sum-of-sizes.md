# A check that adds up unequal file sizes ended `incomplete`

- **Found by:** the independent test of the core at 7e523be5 (`sum-of-file-sizes-is-incomplete`).
- **Symptom:** a quota test over the files of 12 ranks had no verdict after 180 core-seconds and 2 GB. Neither had a `restart` that writes the total.
- **Cause:** each addition multiplied the cases of the total, and each merge tried a decision diagram per case. No budget counts the steps of those diagrams.
- **Fix:** an integer with far more values than terms becomes a thunk that keeps its terms. A comparison first joins the terms that the solver proves to exclude each other,
  whose total is their maximum. That bounds the sum tightly for a rotation. Otherwise it builds the exact threshold. If that is too large, it rounds the terms down and up, and
  abandons the states in which the two differ, so no state is guessed. If an operation needs the exact values, the pass is repeated with the earlier forms, up to 32,768 cases.
- **Failed attempt:** 1,024 cases. The independent test of reductions at 4b62ab6b found `%`, `min` and `str` of a total of 12 sizes `UNKNOWN`, which 76ef93c passes
  (`remainder-of-a-sum-of-sizes-is-unknown`).
- **Failed attempts:** without the repeated pass, a `restart` that writes the total of 5 ranks lost its verdict.
- **Cost:** with 1,024 cases, that `restart` of 6 or 7 ranks was `UNKNOWN` in a second. It now has no verdict after 100 core-seconds, as in 76ef93c. The check passes in 1 core-second, and 352 files of 32 ranks in 5.
- **Test:** `TestSumOfUnequalSizesOfIndependentRanksNeedsLittleWork`, and the comparisons with enumeration `TestComparisonsOfSumsMatchEnumeration` and
  `TestSumsOfUnequalSizesHaveTheFailuresOfTheStockInterpreter`.
- **Open:** a `restart` that writes a total with thousands of values is `UNKNOWN` within seconds, as is a comparison that such a total can meet on both sides
  (`TestRestartThatWritesASumOfSizesStaysLazy`).
