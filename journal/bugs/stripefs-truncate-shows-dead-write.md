# A growing `truncate` showed the bytes of a killed writer

- **Found by:** the independent test of stripefs at 76ef93c, as a lead from the code.
- **Symptom:** a read returned the bytes that a killed client had left beyond the size. If the truncating client died too, they stayed until the
  next write, and then became zeros.
- **Cause:** `truncate` raises the size before it trims the chunks, and a read was repeated only after a lower size.
- **Fix:** while a file has an unfinished write, a read that ends during a `truncate` returns `EAGAIN` and helps it, and one that overlaps its end is
  repeated.
- **Test:** `TestGrowingTruncateShowsNoBytesOfKilledWriter`; the seeded bug `read-precedes-trims`, which `--faults rank-kill` finds in about one seed of eight.
