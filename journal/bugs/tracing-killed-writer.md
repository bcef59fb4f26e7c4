# A process that was killed inside `write` made `trace` refuse

- **Found by:** the independent test of the clients at 0f8e7ff.
- **Cause:** a call without a result was dropped, although a part of its data was in the file.
- **Fix:** its length is that of the prefix which the final file has.
- **Test:** `TestKilledWriteHasTheLengthThatTheFileShows`.
