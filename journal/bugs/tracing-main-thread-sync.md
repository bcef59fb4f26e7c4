# The main thread's own fsync hid a missing join

- **Found by:** the independent test of the clients at 96954ca.
- **Symptom:** 3 of 5 traces passed.
- **Cause:** of two suspended syncs the later was resumed first, and threads keep their observed order.
- **Fix:** the main thread's goes first.
- **Limit:** one run has one order, so a worker that omits its wait for the main thread's sync, and syncs itself, is missed.
- **Test:** `TestSyncOfTheMainThreadIsNoJoin`.
