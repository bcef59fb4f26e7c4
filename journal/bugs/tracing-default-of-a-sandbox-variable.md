# A checker gets a variable that the user has not set (open)

- **Found by:** the independent test of the tracer, the gate and decoded fields at 69d6a064.
- **Symptom:** a checker that reads `${OMP_NUM_THREADS:-2}` files reads one, and passes a broken program.
- **Cause:** the sandbox sets that variable to 1, and `DescribeVariables` compares only the user's variables. Not tried.
- **Test:** `tracing/sandbox-thread-count-replaces-a-default`, expected to fail.
