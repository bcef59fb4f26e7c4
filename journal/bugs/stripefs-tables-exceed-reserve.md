# A clean restart of full metadata servers ended every running job

- **Found by:** the independent test of clients at b8e0d463.
- **Symptom:** with 24,000 long names and both disks full, both servers failed to write `/tables`, and running jobs got `ESHUTDOWN`. The partial file stayed, in the space of the reserve.
- **Cause:** the reserve had the size of one redo log, and nothing removed an invalid `/tables`.
- **Fix:** a metadata server counts the encoded size of its rows and of its backup, and keeps the reserve above that. A failed save removes its file, and so does a start whose boot record does not name it.
- **What remains:** tables that outgrow the reserve when the disk is already full cannot be saved.
- **Cost:** up to 1.25 times the size of the tables in allocated space, and one `fallocate` per 25% of growth.
- **Test:** `TestReserveHoldsLargeTables`, `TestPartialTablesAreRemoved`.
