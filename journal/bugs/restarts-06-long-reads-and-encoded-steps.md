# Long reads of earlier content, and encoded older steps, passed

This is the remainder of review-sampled-oracles.md. A client that cuts long reads short passed if the workload later truncated or removed the
file, or left a write unsynced. A library that adds a header and damages the previous step passed too.

- Cause: only a final, durable content was read whole. No public call decodes an older step without `Step.ReadData`.
- Fix: a file is also read whole at each sync since which half of its size was written, before it shrinks from a new largest size, and before its
  removal. So is its final content without a sync, unless a sector is zero: missing chunks would then multiply the results.
  A state in which a later `Save` has changed the encoded extent of a retained step is unexplorable, because it may have been encoded anew.
- Open: other contents. A read at every sync is quadratic for a log, and one of unsynced data has a result per set of lost sectors.
- Cost: 200 synced rewrites of 200 kB take 1.1 core-seconds against 0.8, and 40 unsynced MiB 1.1 against 1.0 (single runs).
  A correct encoding library that rewrites retained steps is `UNKNOWN` until it has `Step.ReadData`.
- Test: `TestBoundsOfTheOracle`, whose subtest `intermediate content` is expected to fail.
