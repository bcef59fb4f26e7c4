# An input whose job had expired replaced another path's failure

Found by the independent test of the service's fixes. Expiry removed the only record of a passing input's path. Its next submission was taken for
a move of the failing input with the same name and check, and the batch passed.

Current jobs of a batch with the same name, settings and check now expire together. The passing job of `TestExpiryNeverMakesABatchPass`
was such a sibling, so it now has another check, with the same expected values.

Cost: those passing jobs are retained longer.

Test: `TestPassedJobStaysAsLongAsItsSibling`.
