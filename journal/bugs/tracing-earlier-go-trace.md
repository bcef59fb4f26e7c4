# An earlier release's trace of a Go program with several ranks was `PASSED`

- **Found by:** opening the stored data of four releases.
- **Symptom:** a new recording of the same program was `BOUNDED`.
- **Cause:** the bound for traces without a schedule search applied only to those with a script.
- **Fix:** it applies to each trace that a target has recorded.
- **Test:** `TestEarlierTraceOfAProgramWithSeveralRanksIsBounded`.
