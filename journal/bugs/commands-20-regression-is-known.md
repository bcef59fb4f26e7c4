# Regression is known

Found by an independent test at 0f8e7ff. A regression was `known`, because another job had its cause ID.

- Cause: Causes were compared across the batch only.
- Fix: A cause that the earlier job of the same name lacks is never `known`.
- Cost: None.
- Test: `test/cases/testdata/commands/unrelated-programs-share-a-cause`.
