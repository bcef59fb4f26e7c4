# Rules, baselines and batches covered failures that they did not name

- **Found by:** the independent tests of clients, of usage, and of clients and connectors at 76ef93c.

| case | cause | fix |
|---|---|---|
| `accepted-race-covers-other-directory` | one execution per pair of call sites gave the only assumption of a rank's error | every class with that error contributes its order |
| `numbered-file-of-traced-program-covers-new-bug` | a date or a long number became `*` | it becomes `{#}`, which matches no other text |
| `misspelled-run-leaves-the-batch` | the entry of a module replaced an entry with a job | from engine version 7 the ledger keeps the job, and gives the entry an error |
| `padded-output-name-is-fixed`, `renamed-output-of-script-is-fixed` | `verify` exited with 0 although the check skipped the renamed file | the status is 3 if the script changes a new path in place of a file of the finding |
| `TestRuleForAnEmptyMarkSelectsNoOther` | an empty label was an empty pattern, which matches everything | it is `{}` |
| `TestOtherLoadAliasIsAnotherCheck` | the hashes of code omitted `load` statements | they have each alias |

- **Cost:** a race in many ranks or steps has one rule for each pair of paths.
- **Test:** the cases, `TestStablePatternsMatchOnlyOtherRuns` and `TestModuleRemovesAJobOnlyInEarlierReleases`.
- **Failed attempt:** the ledger first kept every job of a path that became a module. That included the erroneous job which a module gets while the script that
  loads it has a syntax error, so `batches/syntax-error-makes-module-a-job` failed. A job whose first unit ends with an error is now replaced.
