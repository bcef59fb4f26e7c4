# Unrelated edit changes ID

Found by an independent test at 0f8e7ff. Deleting an unrelated write changed both IDs.

- Cause: They held the position among all writes to the file.
- Fix: Only lines with equal identifiers and offset count.
- Cost: Where that changes the ID, `engine4_id` is that of 0f8e7ff.
- Test: `test/cases/testdata/commands/unrelated-edit-makes-cause-new`.
