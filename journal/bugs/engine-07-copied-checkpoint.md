# A copied checkpoint was reported as corrupt

Found by the independent test of the engine at 298be44. A run that saved its next step in a file-by-file copy of a checkpoint failed in every state.

- Cause: the oracle knew only the steps that `Save` or a rename of the directory had brought there.
- Fix: if a `Save` replaces a file that the program has placed, the library may list any earlier step from that placement on. Those steps are not promised.
- Rejected: treating every file of the program in the directory so. A log file beside the steps would have suspended the contract.
- Cost: none.
- Test: `TestSaveAfterAnAbandonedStepPasses`.
