# Another division changes a witness (open)

Known since 0f8e7ff (K17). With a small work budget, 19 of the night's broken forms get another witness. Each is valid, and a job always divides in the same way.

- **Cause:** shrinking starts from the solver's first model, which depends on the order in which terms were built.
- **Tried:** start from the least crash of each leaf, with the earliest cut and then the latest losses, found by bisection with the solver. All 19 then agreed,
  at no measurable cost. But leaves are grouped by the same model, so the groups changed: of 177 scripts, `scr-index_in_place` got another ID, and one finding
  gained the file of another. It was not kept.
- **Tried next:** the least crash only for shrinking, with the groups as before. Of 65 broken forms, 4 instead of 19 then depended on the division. But 47 got
  other findings in an undivided job, and `scr-index_in_place` another ID again. Without it, no ID or `cause_id` of the 65 depends on the division. It was not kept.
- **Test:** `TestFindingsDoNotDependOnTheDivision`, expected to fail.
