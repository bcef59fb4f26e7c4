# A fix trial with two errors could lose the audit's

A known issue of 96954ca; see leads-dropped-audit.md.

- Cause: a nested job kept its alphabetically least error. A script's error then only rejected the fix, and hid a failed audit.
- Fix: a disagreement precedes all other errors. The result still does not depend on their order.
- Cost: none.
- Test: `TestNestedJobKeepsDisagreementAmongErrors`.
