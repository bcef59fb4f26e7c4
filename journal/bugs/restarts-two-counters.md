# A restart that replayed 24 entries into two counters had no verdict

- **Found by:** the independent test of scripts at b8e0d463.
- **Symptom:** `UNKNOWN`, `restart has too many distinct results`, although the written text had 25 values.
- **Cause:** the evaluator kept impossible values. `locateEntry` gave the first element of a merged list the values of the second too. Each conditional addition then
  applied to all values of the total, which had over 600 after the second crash. The solver's searches among those spent the budget of the enumeration.
- **Fix:** `locateEntry` drops the entries that are never at the position. In a restart, `addToNarrowedChoice` adds only to the cases that the flow permits. After a
  second crash, the solver's work counts an eighth toward the budget of an enumeration.
- **Failed attempts:** a larger budget alone had no verdict in 40 s. Replacing a decided total by a constant left the sequence number a counter, and the solver could not relate the two.
- **Cost:** 24 entries take 2 core-seconds in place of 5, and 48 take 6. 80 need `--run-budget 262144`, and take 26. A `restart` that applies entries twice took 27 s in place of 8 on a loaded machine, and now has exact counts.
- **Test:** `restarts/replay-into-two-counters`.
