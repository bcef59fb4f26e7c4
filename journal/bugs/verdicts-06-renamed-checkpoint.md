# A save in a renamed checkpoint directory was corrupt

Found by the independent test of the fixes after 0f8e7ff. The correct library got `checkpoint corrupt` for the step that the rename had brought along.

- Cause: steps were known only under the path of their `Save`.
- Fix: a rename adds its steps to the new path, as started and abandoned.
- Cost: none.
- Test: `TestSaveAfterAnAbandonedStepPasses`.
