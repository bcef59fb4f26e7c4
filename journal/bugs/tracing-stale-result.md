# A program that kills a child was sometimes refused

- **Found by:** the independent test of the clients at bccd09f, with GNU parallel.
- **Symptom:** `"0xffffffffffffffff" is not an integer`, or a message about set-user-ID programs.
- **Cause:** strace 6.1 takes the result of a killed call from the last stop of another thread, such as 62 for `kill`. The parser knew one such form.
- **Fix:** two more impossible results are unknown. So is the last call of a thread if it is an open without a name, or a write whose result cannot be
  its length. A write then has the length that the file shows.
- **Rejected:** distrusting every last call. A worker's completed message before its kill would order nothing.
- **Regression:** a short last write to a FIFO was discarded too, which gave a false finding in the independent test at ca85930. Only one to a traced file is
  measured now (`TestLastPartialWriteToAFIFOOrdersItsReader`).
- **Test:** `TestStaleResultOfAKilledCallIsUnknown`.
