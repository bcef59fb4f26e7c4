# Tested fix ends in error

Found by an independent test at 0f8e7ff. A script with its tested fix ended in `ERROR`.

- Cause: `IsFixVerified` ignored `LacksMarks`.
- Fix: Such advice is untested.
- Cost: None.
- Test: `test/cases/testdata/commands/tested-fix-ends-in-error`.
