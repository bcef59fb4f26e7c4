# `fail(describe(*fields))` ended the job

Found by the independent test of the fixes after 0f8e7ff. Damaged data gave status 5 instead of a finding.

- Cause: the search for calls with `*` skipped the arguments of `fail`.
- Fix: it has its own traversal.
- Cost: none.
- Test: `check_verdicts/unpacked_fields_in_fail.1.star`.
