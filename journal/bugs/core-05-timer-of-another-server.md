# A timer never fires after a request to another server

Found by the independent test of the core at 0f8e7ff.

- **Showed:** a collector that deletes an object before it is named passed.
- **Cause:** early timers were only those of the server that got the request.
- **Fix:** the execution with reversed timers fires those of all servers.
- **Test:** `core/05` in `test/cases`.
