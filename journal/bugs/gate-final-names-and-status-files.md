# Open bugs of the gate in final names, status files and skipped repairs

- **Found by:** the independent test of the gate at 3e5df520.
- **Fix:** none, and none was tried. The causes follow from the outputs and, for final names, from the code; no change has confirmed them.

| case | symptom | probable cause | right at 76ef93c and dda5e7df |
| --- | --- | --- | --- |
| `clients/rule-covers-files-with-one-trash-name` | false pass: `write /trash` covers two files | `getFinalPath` takes the last name if all are temporary (16a0cc0f) | yes |
| `clients/rule-names-a-random-backup` | a rule has a random name | a name whose files move on to different names counts as temporary (16a0cc0f) | only with `--server` |
| `clients/cubic-time-for-a-chain-of-renames` | 21 core-seconds for 1,500 renames | for each side, `isTemporaryName` scans all changes for each name (16a0cc0f) | yes |
| `reports/verify-passes-a-moved-or-removed-status` | false pass of `verify` | the comparison of 4f7da875 misses offsets and removed files | no |
| `reports/verify-rejects-a-fix-after-another-race-winner` | status 3 for a correct fix | 4f7da875 compares the final bytes of one execution of each script | yes |
| `reports/skipped-repair-is-accepted-after-a-cleanup` | false pass of the gate | the rules `may be changed by restart` (b7ead585) also cover the omitted change | no |
| `reports/unchanged-election-fails-the-gate` | status 3 on the script's own baseline | the search for further causes ends at the run budget | yes |

The first name is no substitute for the last in `getFinalPath`: it can be a temporary name that several files share, which is the false pass of
[a discarded temporary file](gate-temporary-name-after-a-discard.md).
