# A missing wait for some reads passes (open)

- **Found by:** the independent test of the tracer at 145b4bf2. dda5e7df and 76ef93c hold no reads at all.
- **Symptom:** `BOUNDED`, although a delay of one read breaks the program.

| scenario | cause | possible fix, not tried |
|---|---|---|
| `pool` | `listReadCandidates` requires that another task makes the change | accept the same task if the read has peers |
| `middle` | it keeps a task's first and last read, of which one is awaited and the other returns nothing | add the reads before an overtaken one, and omit those at the end of the file |
| `random` | `matchStep` matches a read only by its path. The coverage counts it as not held | give reads keys without a path, apart from those of starts |
| `lseek` | the tracer does not stop at that call | treat `SEEK_END`, `SEEK_DATA` and `SEEK_HOLE` as reads |

- **Test:** `tracing/unawaited-read-is-not-held`, which is expected to fail. One passing scenario suffices, and the delay consists of traced calls, which load slows too.
