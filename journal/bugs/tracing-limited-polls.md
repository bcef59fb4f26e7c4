# A limited number of polls, or a watchdog that sleeps, counted as a wait

- **Symptom:** a program that reports success after 600 polls, or after its watchdog has ended the save, was `BOUNDED`.
- **Cause:** a hold outlasted only timers and the timeouts of waits for an event, and no plain sleep.
- **Fix:** if a task sleeps at the end of a hold, another rerun ends the sleeps of all tasks at once during that hold. That rerun is a probe, and is never judged.
  If its hold is overtaken or abandoned, one more rerun holds the call with real sleeps, until that has the same effect.
- **Limits:** 1,000 sleeps per task and hold, each below `--rerun-timeout`, and 16 additional changes or printed lines per probe.
- **Rejected:** waiting in real time in every hold. Each correct poll and each sleeping daemon thread would take all of `--rerun-timeout`.
- **Failed attempts:** skipping in each hold took 100 core-seconds for a small shell script, so the last step of a sequence now stands for the others. Counting the
  new reruns in the bound made its text vary between runs, and a baseline hashes that. They have a coverage line of their own.
- **Cost:** one or more further reruns for a program that polls. A shell starts 1,000 processes in such a hold, which took 25 core-seconds on an overloaded machine.
- **Test:** the cases `tracing/limited-polls-count-as-wait` and `tracing/sleeping-watchdog-counts-as-wait`.
- **Still open:** `tracing/thousands-of-polls-count-as-wait`, and deadlines. Ending a timed wait early does not help, because runtimes read the clock and wait again.

## Runs with skipped sleeps were judged

- **Found by:** the independent test of the tracer at 7a74626a. The first three are regressions of 8a6f8d3a.

| symptom | cause | fix | case in `tracing/` |
|---|---|---|---|
| a correct program that names its snapshots by the second was `FAILED` | the clocks do not advance by a skipped sleep, so no delay can produce that run | only runs with real sleeps are judged | `skipped-sleep-fails-a-correct-program` |
| a daemon thread that logs every 10 minutes gave `UNKNOWN` | its appends multiplied the crash states | the same. A call with neither the task nor the path of a step does not overtake in a probe | `woken-logger-makes-a-correct-program-unknown` |
| `trace` took 333 s for a fixed-rate thread, and 122 s for a backoff | the next real sleep made up for the skipped ones | a probe ends 1 s plus twice the baseline's duration after its latest hold | `skipped-sleeps-delay-a-periodic-thread` |
| an idle thread hid a limit of 100 polls | all tasks shared the 1,000 sleeps | they are counted per task | `idle-thread-uses-up-the-skipped-sleeps` |

- **Rejected:** advancing the clocks. Programs read them through the vDSO, without a system call.
- **Cost:** a watchdog or a limited poll now takes its real time, also in a correct program that fails when it expires. One beyond `--rerun-timeout` is no longer found,
  so the two earlier cases now use 5 s instead of 120 s and 900 s.
