# An expired worker never exited while a coordinator was down

- **Found by:** the independent test of operations at 76ef93c.
- **Symptom:** it retried without end.
- **Cause:** a client gave up only after a certificate error from every coordinator.
- **Fix:** the expiry of the caller's own credential is definite at once.
- **Test:** case `operations/expired-worker-stays-while-a-coordinator-is-down`.
