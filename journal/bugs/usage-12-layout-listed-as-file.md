# Layout listed as file

Found by an independent test at 0f8e7ff. `Files` held the layout of a checkpoint.

- Cause: Every call with a `NewPath` counted as a rename.
- Fix: A `NewPath` that is not a path is ignored.
- Cost: None.
- Test: `test/cases/testdata/usage/layout-name-listed-as-a-file`.
