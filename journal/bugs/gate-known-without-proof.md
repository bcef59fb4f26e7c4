# `--fail-on new` passed new bugs

- **Found by:** the independent tests of clients and of reports at 76ef93c.

| case | cause | fix |
|---|---|---|
| `equal-base-name-is-known` | a finding counted as moved if its orderings matched without their directories | deleted; a moved bug is `new` |
| `job-of-equal-name-makes-regression-known` | the orderings of all earlier jobs of one name were pooled | `matchJobs` pairs jobs by code and settings. If that is ambiguous, each candidate must cover the finding |
| `unrelated-scripts-share-a-cause` | in a job with a new name, an equal cause ID sufficed | only a renamed, unchanged script has a predecessor. A bug of the build needs the orderings of its site |
| `known-finding-hides-failing-restart` | the gate ignored skipped scenarios, and took the ID if either finding had `none` | both give status 3 |
| `undetermined-finding-passes-the-gate` | the gate looked only at current jobs | a missing job, or an undetermined earlier finding, gives status 3 and a JUnit error |
| `wildcard-for-numbers-covers-other-file` | over 12 irregular numbers became `*`, which matches any name | all numbers are listed, in several rules past 4,096 |
| `other-seed-makes-a-known-finding-new` | merged rules denote a product of numbers, which differs between seeds | a finding of the same script, build and ID is known |

`submit --detach` ignored `--fail-on`, and now refuses it. A command that failed early left the previous JUnit file, and now first replaces it with an error.

- **Rejected:** exact rules in place of the product. They need one line per rank and step wherever two paths share a number.
- **Cost:** an edit of a script whose finding has no orderings makes that finding `undetermined` until the baseline is renewed.
- **Still open:** unrelated scripts can share a `cause_id` in a summary. A traced program's finding without orderings is still known by its ID and files.
- **Test:** `TestFindingIsKnownOnlyFromItsOwnJob`, `TestLongListsOfNumbersMatchNothingElse`, `TestGatePassesNoSecondBug`, `TestGateNamesAMissingJob`,
  `TestFailedCommandLeavesNoEarlierJUnitResults`, `TestDetachedSubmitRefusesTheGate`, and the cases.
