# Docstring changes ID

Found by an independent test at 0f8e7ff. A docstring changed an ID.

- Cause: Numbers in any string counted as constant parts of paths.
- Fix: Docstrings and the arguments of `print` and `fail` are omitted.
- Cost: The affected IDs change once.
- Test: `test/cases/testdata/commands/docstring-changes-finding-id`.
