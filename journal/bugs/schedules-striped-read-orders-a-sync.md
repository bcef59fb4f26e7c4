# A read of two stripes made a write durable

- **Found by:** the comparison with all interleavings, with seed 712190 among 10,000 fresh ones.
- **Symptom:** one rank writes two stripes, a second reads the new first and the old second one, and a third syncs after it has seen the second. The search was complete,
  but lacked the crash in which the first stripe is lost.
- **Cause:** the ascending order of the reader's requests put the first write before the sync. The other order has the same conflicts, so it was not searched.
- **Fix:** a request is also delayed if it has observed a change that a sync covers, and that sync follows a later request of its exchange. Such a phase gets no forced ranks,
  because its conflicts do not determine it.
- **Cost:** a further search of such a phase for each of those orders.
- **Test:** `TestReadOfTwoStripesOrdersNoWriteBeforeASync`.
