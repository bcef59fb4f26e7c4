# An unchanged bug was `fixed`

- **Found by:** the independent test of clients at 76ef93c.

| case | cause | fix |
|---|---|---|
| `changed-data-is-fixed` | the hash of a script's changes had only the length of each write | it has the data, and applies only to findings of the first execution, which is all that it describes |
| `removed-idle-seconds-is-fixed` | the workload's hash omitted `idle_seconds` | it has every global that a recording reads |
| `verify-of-states-witness-ignores-the-check` | a witness without a layer was taken for one that no check affects | it is treated like an application's |

- **Cost:** the root unit of a script reads the data of its first execution.
- **Test:** the cases, and `TestOnlyAControlledExperimentFixesAFinding`.
