# Early commit shares ID

Found by an independent test at 0f8e7ff. An accepted late write of one file accepted that of any other.

- Cause: The ID held only the early call.
- Fix: Its last five digits also hash the changes that it overtakes. Including every call of other ranks gave one bug two IDs where a race ends a rank, so their copies of the lines of its own rank are omitted. A deleted barrier after such lines still keeps the ID.
- Cost: Those IDs change once, and when a later write is added. With commands/07 and 21, 60 of 113 IDs of the examples and night forms changed.
- Test: `test/cases/testdata/commands/accepted-early-commit-covers-other-file`.
