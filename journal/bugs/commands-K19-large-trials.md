# A trial above 16 MiB compares only lengths

Found by reading (K19). A sync can change the schedule, and so the data that a rank derives from a read, but the fix was called tested.

- Fix: the shortcut is deleted. Cost: each such trial reads the data of both traces, up to 272 MiB each.
- Test: `TestTrialComparesTheDataOfALargeWrite`.
