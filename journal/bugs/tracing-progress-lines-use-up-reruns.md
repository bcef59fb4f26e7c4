# The progress lines of an MPI rank used up the reruns

- **Found by:** the independent test of tracing at a47af49.
- **Symptom:** a missing barrier passed after 1,000 printed lines, because `--rerun-timeout` expired before the rename was held.
- **Cause:** each line of a rank is a candidate, and shared the plans of the name changes in program order.
- **Fix:** more than 16 such lines are held only after the other first candidates and the reruns that follow from those.
- **Cost:** such a program still spends the rest of `--rerun-timeout` on its lines, before the starts of its tasks are held.
- **Test:** `TestManyMarksAreHeldAfterTheOtherCalls`. The end-to-end case is not kept, because it depends on the speed of the machine.
