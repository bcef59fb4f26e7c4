- Tried again, after first crashes began to shrink to a stop of idle servers: 18 mutants of one bug then had 2 to 6 findings.
- Final: such a failure adds its assumptions to the finding, and no state is unexplorable. One bug stays one finding, and a second bug is neither accepted by the
  first one's rules nor `known` to a baseline. A failure that no ordering prevents keeps `skipped_scenarios`, which now matters only to `--fail-on new`.
  Rejected: findings that a client shows only once the others are accepted, which every reader of a report would have to filter.
