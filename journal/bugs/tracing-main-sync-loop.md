# A loop of syncs in the main thread starved a worker's sync

- **Found by:** the independent test of traced programs at 2ac666b. A regression.
- **Symptom:** `trace` hung.
- **Cause:** the main thread's sync goes first, and each one restarted the timeout of the worker's.
- **Fix:** it does not restart the timeouts of its own process.
- **Cost:** such a program is delayed for 3 s, and the coverage reports the timeout.
- **Test:** case `tracing/main-sync-loop`.
