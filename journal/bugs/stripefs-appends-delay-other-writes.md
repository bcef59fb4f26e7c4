# Writes to disjoint bytes of a growing file are slow under latency

- **Status:** reduced for one write, and open for many ranks.
- **Found by:** the independent test of stripefs at aadcd304. It is a regression of 25b4e19a, which keeps the late write of a killed client out of a file that has grown since.
- **Symptom:** on a loaded machine,

  | job | round trip | b8e0d463 | aadcd304 | now |
  |---|---|---|---|---|
  | one overwrite of 640 KiB, while another job appends | 100 ms | 0.53 s | 8.7 s | 3.2 s |
  | shared-file `Save`, 128 ranks | 20 ms | 2.5 to 3.1 s | 4 to 19 s | 5 to 12 s |
  | the same, 256 ranks | 20 ms | 3.4 to 4.7 s | 18 to 22 s | not measured |
  | 48 ranks, 10 writes of 4 KiB each, one file | 20 ms | 6 s | 41 s | not measured |
- **Cause:** a write that raises the size makes each unfinished write of the file late on all its storage servers. The client settled them one at a time, and doubled its priority from 10 ms on each.
  `opExtendSize` is late after any other size request, so the ranks also pass the metadata server one grant at a time.
- **Fix:** within one exchange, the first resend to a server asks for the duration that the previous one has granted. Each further server takes two round trips. The check of each send is unchanged.
- **Rejected:**
  - Resends with priority to all servers in one exchange. Two clients could each hold a grant that the other waits for, until both expire and double.
  - An exemption for writes to disjoint bytes, which are the late writes that 25b4e19a refuses.
- **Test:** `TestServersOfOneWriteShareThePriorityDuration`. `TestAppendsDoNotDelayWriteOfOtherBytes` is expected to fail.
