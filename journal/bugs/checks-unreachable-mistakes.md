# Correct or broken checks ended in an error

- **Found by:** the independent tests of checks and of usage at 76ef93c.
- **Symptom:** `ERROR` for a label in a branch without states, for `False` after a failed `io.expect`, for a lambda in `io.for_each`, and for DEL in
  `json.encode_indent`. A read of over 1 GiB was a finding.
- **Cause:** the evidence of a mistake was recorded without its condition, and before the expectations. A task can name only a global function. The library's
  escape was corrected only in `encode`. The limit of a read was an errno.
- **Fix:** a label or a result counts only on a path that the solver satisfies, and a result only in the sequential task. Other callbacks run in a plain loop.
  `encode_indent` is `indent` of `encode`. The read returns a limit.
- **Cost:** one search per task and path that asks for a label which would be an error.
- **Test:** `TestOnlyReachableMistakesAreErrors`; cases `checks/label-in-a-dead-branch-is-an-error`, `result-after-a-failed-expect-is-an-error`, `encode-indent-rejects-del`,
  `read-above-the-limit-is-a-finding` and `usage/for-each-refuses-lambda`.
