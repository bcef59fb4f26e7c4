# A missing wait passed wherever the tracer inferred an ordering

- **Found by:** the independent test of tracing at 76ef93c.
- **Symptom:** status 0, often `PASSED`, for a missing wait behind a pool thread, a lock, a staging file, a log line, a read of the standard input, a task that only prints, or a wait with a timeout.
- **Cause:** only some calls that another task followed were held, and each hold counted as a test. A thread's identity was taken for program order, any pipe for a child, and a timeout for a real wait.
- **Fix:** every step with peers is a candidate, and so is each start of a task or a program. A hold counts only if no earlier one has let a later step run; the rest get further reruns. After a hold that was overtaken, the task's earlier writes and shortened holds are tested. Separate reruns outlast the timeouts of the calls in which the other tasks wait. Only a pipe without a name that the tracer has not inherited counts as a wait for a child. The lines of MPI ranks are steps, so they follow earlier stores and are held.
- **Failed attempts:** extending every hold past the timeouts would discard each rerun of a program that fails at one, with what its shorter holds show. A child of `vfork` is held after its `execve`, because its parent waits until then.
- **Cost:** concurrent programs have more reruns, up to `--reruns`. A program with a second thread, or with a pipeline in a wrapper script, is at best `BOUNDED`.
- **Test:** `TestOneDelayOfAnyStepOrStartIsTested`, `TestMissingWaitOfAPythonProgramIsFound`; in `tracing/`, the cases `read-of-standard-input-counts-as-wait`, `reused-pool-thread-is-passed`, `printing-task-is-never-held`, `later-hold-of-a-task-tests-nothing`, `log-line-hides-unawaited-write`, `lock-or-staging-file-counts-as-wait`, `join-with-timeout-counts-as-wait` and `rank-line-precedes-earlier-store`.
