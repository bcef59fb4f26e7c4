# Open bugs of the gate in final names, status files and skipped repairs

- **Found by:** the independent test of the gate at 3e5df520.
- **Fix:** none, and none was tried. The causes follow from the outputs; no change has confirmed them.

| case | symptom | probable cause | right at 76ef93c and dda5e7df |
| --- | --- | --- | --- |
| `clients/rule-names-a-random-backup` | a rule has a random name | `getFinalPath` takes the file's own next name (3775b75a) | only with `--server` |
| `reports/verify-passes-a-moved-or-removed-status` | false pass of `verify` | the comparison of 4f7da875 misses offsets and removed files | no |
| `reports/verify-rejects-a-fix-after-another-race-winner` | status 3 for a correct fix | 4f7da875 compares the final bytes of one execution of each script | yes |
| `reports/skipped-repair-is-accepted-after-a-cleanup` | false pass of the gate | the rules `may be changed by restart` (b7ead585) also cover the omitted change | no |
| `reports/unchanged-election-fails-the-gate` | status 3 on the script's own baseline | the evaluation of the changes of `restart` (cfa19aa0, bisected) uses up the run budget | yes |

Two further finds about final names came from [an attempt that is undone](gate-temporary-name-after-a-discard.md).
