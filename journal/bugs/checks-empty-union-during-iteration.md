# `counts |= {}` inside a loop over `counts` passed

Found by the differential test at bccd09f, with seed 84018231. The stock interpreter fails those states, and the lazy evaluator passed them.

**Cause.** `|=` on dicts ran as `update`, which tests for mutability only when it stores a key. The stock `|=` tests first.

**Fix.** `applyInPlace` begins a write before the update. The same run showed that two rules of the generator's grammar lacked
parentheses, which gave one script a syntax error.

**Test.** `TestEmptyUnionOfAnIteratedDictFails`.
