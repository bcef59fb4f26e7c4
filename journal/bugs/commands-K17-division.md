# Another division changed a witness

Known since 0f8e7ff (K17). Measured on the 65 broken forms of the night in two sizes, each explored whole and with work budgets of 1 and 6 ms:
48 of the 130 got another witness, other orderings or another `cause_id`. Now none does.

- **Cause:** a class has many formulas, and each division builds another. Three steps of the explanation read the formula instead of its class:
  the grouping of leaves and the shrinker started from the solver's first model, and the second call of an atomicity came from evaluating the formula
  on sets that are not down-closed, where its value is arbitrary.
- **Fix:** `guard.LexicographicSearch` finds the least crash of a class: a kill before a power loss, then the earliest latest node, then the
  loss of sectors only, then the latest losses. The nodes of any formula of the class determine it, because the highest node in which two least
  candidates differ is a literal of each. The search is tested against enumeration, and costs 1% of exploring and explaining those forms.
  It replaces the solver's preference for some operands. The second call now comes from down-closed sets, and from the trace where the order of a
  server leaves the class without that information. It is the same call as before in all 130.
- **Price:** 93 of the 130 have another witness than before, and `scr-index_in_place` has another ID, since its ID names the call that follows the
  witness's step. Two earlier attempts were dropped for that change. No canonical order can reproduce what the solver happened to return.
- **What failed:** taking the copy of the second call by its ordinal in the whole trace named a write of the next step. The ordinal now counts from
  the other rank's copy of the first call.
- **Bound:** the search ends after about half a second of solver steps, and then keeps the best crash so far.
- **Still open:** the lazy evaluator gives merged branches the last-read file of the longest one, so the files in the rule `may be damaged` can differ
  (`index_rebuild`, 2 of 130).
- **Test:** `TestFindingsDoNotDependOnTheDivision`.
