# `io.for_each` with keywords copied a shared list

Found by the independent test of the fixes after 0f8e7ff. The audit failed instead of the check.

- Cause: the lazy evaluator intercepted only two positional arguments.
- Fix: keywords become positional arguments first.
- Cost: none.
- Test: `check_verdicts/callback_as_keyword.1.star`.
