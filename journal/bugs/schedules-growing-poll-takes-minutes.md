# A poll that appends to a list took minutes

- **Found by:** the independent test of schedules at 76ef93c.
- **Symptom:** a correct script of 10 lines had no verdict after 100 core-seconds.
- **Cause:** each iteration encoded the whole list. Each node of the search also kept all decisions before it, and every unit decodes the search.
- **Fix:** after 64 iterations with progress, only those at powers of two are compared. A node keeps its decisions only while it has a pending branch.
- **Failed attempts:** the first change alone left 50 core-seconds. Both leave 11.
- **Test:** the case `poll-that-appends-to-a-list-takes-minutes`.
