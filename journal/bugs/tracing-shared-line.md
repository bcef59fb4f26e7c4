# A line that two processes print in turn was no label

- **Found by:** the independent test of the clients at bccd09f.
- **Symptom:** with `--stripefs`, `printf "step 1: "; ./save` gave an error for the label `step 1: saved`. The shell's next line was no label either.
- **Cause:** lines were assembled only per process.
- **Fix:** a line of the whole output is a label too if its parts are ordered.
- **Rejected:** replacing the lines of each process. Ranks that print a line in several writes would lose theirs.
- **Regression:** the shell's prefix and its own next line could give that label a second time, in the independent test at ca85930 (`TestPrefixOfASharedLineCountsOnce`).
- **Test:** `TestLineThatOrderedProcessesPrintInTurnIsAMark`.
