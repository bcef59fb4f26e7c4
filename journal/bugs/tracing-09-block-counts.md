# Block counts were tried only at their extremes

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** a checker that rejects a partly allocated file passed, and one that expects an exact count failed the audit.
- **Cause:** exact counts were used only if no blocks and all blocks gave different statuses.
- **Fix:** the checker also runs with one hole, and with the image's real counts. Times and counts vary in separate runs.
- **Rejected:** exact counts for every `stat`, which need 2^n runs for any Python checker, since `open` calls `fstat`.
- **Cost:** one to three more runs per image for a checker that has the status of a file which it does not read entirely.
- **Still open:** this is a test at four values. A checker that rejects only another particular count is missed.
- **Test:** `TestCheckerThatAcceptsBothExtremeBlockCountsSeesTheRealOnes`.
