# Three structural collisions of a CRC passed

- **Found by:** the independent test of checks at 76ef93c.
- **Symptom:** the swap of a record of over 1,024 sectors, two cancelling sectors in a file of small appends, and the swap of a record for that of an intermediate step all passed.
- **Cause:** `findCollisions` discarded a long run as chance, counted pieces where a crash loses sectors, and compared only guessed versions of a long history.
- **Fix:** all callers share these changes. The search runs on sectors (`sectors.go`). It scans the content at each time of the history (`history_runs.go`). A run among too
  many candidates counts if the bytes of the preimage show a record with its own CRC (`record_evidence.go`).
- **Rejected:** accepting or refusing every long run. A correct file of 256 MiB has one by chance about half of the time.
- **Cost:** a scan of up to about 2^27 sectors per preimage, if some sector has three contents. A file of small appends has more pairs of changes, and so
  more real chance collisions: by estimate 1% for 10,000 unsynced writes of 100 bytes under one CRC, from 0.25%.
- **Test:** `structural_test.go`; cases `checks/swap-of-a-long-record-passes`, `cancelling-pair-after-small-writes-passes` and `swap-with-an-intermediate-record-passes`.
