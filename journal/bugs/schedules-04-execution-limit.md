# Correct workloads that poll end UNKNOWN

Found by the independent test of the executions at f4bcaf3.

- **Showed:** a chain of 10 ranks exceeded 256 executions. executions-11-conflicts.md had caused this.
- **Cause:** every race was retained.
- **Fix:** beyond 32 executions, the recorder explores a race itself and retains it only if it fails or is undecided. Such a race gets no second crashes.
- **Test:** `schedules/04` in `test/cases`.
