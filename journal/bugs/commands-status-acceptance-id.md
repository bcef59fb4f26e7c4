# `status --json` omitted `acceptance_id`

Found by the independent test of the operator's tools at 96954ca.

- **Showed:** a complete job's findings differed from those of `check` and `wait`.
- **Cause:** the ID is derived for printing, and `status` skipped that step.
- **Fix:** it calls `ListPrintedFindings` too.
- **Cost:** none.
- **Test:** `TestStatusPrintsTheAcceptanceID`.
