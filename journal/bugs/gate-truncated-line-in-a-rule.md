# A rule covered every printed line with the same first 80 bytes

- **Found by:** the independent test of traced programs at dda5e7df.
- **Symptom:** the accepted loss after `PREFIX written` covered a loss after `PREFIX committed`, also with `--fail-on new`.
- **Cause:** the rule had the label of the mark, which is truncated for reports.
- **Fix:** it has the whole output of the mark, with the same patterns for numbers. From 1,024 bytes on, it has a hash of that pattern.
- **Cost:** an earlier rule for such a line needs `accept` again.
- **Tests:** `clients/rule-covers-lines-with-equal-first-80-bytes`, `TestRulesHaveTheWholeOutputOfAMark`.
