# Holds past real sleeps used up the time, and add crash states (partly open)

- **Found by:** the independent test of the tracer, the gate and decoded fields at 69d6a064.
- **Fixed:** a correct poll of 600 s took all of `--rerun-timeout`, so no further read was held, and a missing wait passed. The reads now come
  before the sleeps (`tracing/long-poll-starves-the-holds-of-reads`). Many reads can now leave no rerun for the sleeps; the coverage says so.
- **Open, not tried:**

| symptom | cause | test, expected to fail |
|---|---|---|
| a wait with both a timeout and polls passes | no rerun both awaits timeouts and skips sleeps | `tracing/timed-wait-and-polls-count-as-wait` |
| `UNKNOWN` for a program with a watchdog and a periodic log; b8e0d463 gives `BOUNDED` | the hold lasts until the watchdog expires, and only the probe limits the further changes | `tracing/watchdog-and-logger-make-a-correct-program-unknown` |
| `trace` takes minutes for a thread that prints a late warning; b8e0d463 takes 2 s | any further line makes a hold count as abandoned | `tracing/warning-thread-delays-trace` |

The holds stay, because without them a watchdog or a limited poll that replaces a wait passes.
