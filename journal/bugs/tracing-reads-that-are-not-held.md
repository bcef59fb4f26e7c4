# A missing wait for some reads passed

- **Found by:** the independent test of the tracer at 145b4bf2. dda5e7df and 76ef93c hold no reads at all.
- **Symptom:** `BOUNDED`, although a delay of one read breaks the program.

| scenario | cause | fix |
|---|---|---|
| `pool` | a candidate needed a change by another task | the last stage also holds the last read before the same task's change, if that task has peers |
| `middle` | only a task's first and last read were held, of which one is awaited and the other returns nothing | after the last one was overtaken, up to six between them are held |
| `random` | `matchStep` matched a read only by its path | a matched change maps its random path to that of the first run, and reads use that map |
| `lseek`, `fstat`, `mmap` | the tracer took them for no reads | they are reads, apart from `SEEK_SET`, `SEEK_CUR` and a writable shared mapping |
| `poll` | a surplus `stat` of one task matched the read of another, and took its hold | a read matches only the same system call. A held one is reserved for its own task, until a rerun has shown that this task does not make it |

The long timeouts could also use up the reruns before any read was held. After their first round they now leave a quarter of `--reruns` to the data races, and get what those leave.

- **Cost:** one to two more reruns for a threaded program that reads what it changes, and up to six for each loop of polls on a traced file. The tracer stops at each `lseek` and `fstat`.
- **Test:** `tracing/unawaited-read-is-not-held`. The delay consists of traced calls, which load slows too. The division of the reruns has no test, because each long timeout takes over 30 s.
- **Still open:** `tracing/read-through-another-link-is-not-held`. Steps have paths and no inodes, and a load from a mapping is no system call.
