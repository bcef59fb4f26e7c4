# A limited number of polls, or a watchdog that sleeps, counted as a wait

- **Symptom:** a program that reports success after 600 polls, or after its watchdog has ended the save, was `BOUNDED`.
- **Cause:** a hold outlasted only timers and the timeouts of waits for an event, and no plain sleep.
- **Fix:** if a task sleeps at the end of a hold, another rerun ends the sleeps of all tasks at once during that hold. For a loop that counts, and for a watchdog,
  that equals a slower held call, so the order is one that the program permits. A loop that reads the clock only polls more often.
- **Limits:** 1,000 sleeps per hold, and 16 additional changes or printed lines per rerun, because a heartbeat would multiply the crash states.
- **Rejected:** waiting in real time. Each correct poll and each sleeping daemon thread would take all of `--rerun-timeout`.
- **Failed attempts:** skipping in each hold took 100 core-seconds for a small shell script, so the last step of a sequence now stands for the others. Counting the
  new reruns in the bound made its text vary between runs, and a baseline hashes that. They have a coverage line of their own.
- **Cost:** one or more further reruns for a program that polls. A shell starts 1,000 processes in such a hold, which took 25 core-seconds on an overloaded machine.
- **Test:** the cases `tracing/limited-polls-count-as-wait` and `tracing/sleeping-watchdog-counts-as-wait`.
- **Still open:** `tracing/thousands-of-polls-count-as-wait`, and deadlines. Ending a timed wait early does not help, because runtimes read the clock and wait again.
