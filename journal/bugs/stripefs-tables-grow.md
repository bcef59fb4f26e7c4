# The tables of a metadata server grow until `recover` (open)

- **Found by:** the review of the fix in stripefs-client-outlives-tables.md.
- **Symptom:** a client that creates and removes one file adds about 190 bytes. Above 1 GiB the tables exceed one message, so a killed metadata server needs `recover`.
- **Cause:** a server keeps each client's last response and each removed ID, because it cannot know that a client has ended.
- **Not attempted:** a fix must expire clients, and refuse their later requests. Dropping the rows alone brings back the second execution of a request.
- **Test:** `TestTablesDoNotGrowWithRemovedFiles`, expected to fail.
