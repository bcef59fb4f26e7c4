# Random directory changes ID

Found by an independent test at 0f8e7ff. A `mkdtemp` directory gave a new ID on each trace.

- Cause: Renames of ancestors were not followed.
- Fix: The ID uses the path after those renames.
- Cost: Such IDs change once.
- Test: `test/cases/testdata/clients/random-directory-changes-id`.
