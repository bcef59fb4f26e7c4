# The enumeration of a field across two sectors is costly (open)

- **Found by:** the independent test of the tracer, the gate and decoded fields at 69d6a064.
- **Symptom:** 35 core-seconds and an unexplorable state, where b8e0d463 takes 0.7 and has exact counts. The finding is the same.
- **Cause:** 7da14e07 enumerates the versions of both sectors and the sizes whenever that fits the budget.
- **Why it stays:** without it, a job of a generated night has no result (checks-field-decoded-from-elements.md).
- **Test:** `checks/enumerated-field-across-two-sectors-is-unexplorable`, expected to fail.
