# On slow links, one large result deposed leader after leader

Found by the independent test of the cluster at bccd09f.

- **Showed:** at 1 to 4 Mbit/s, a result of 328 kB caused 13 to 28 elections, and `submit` gave up.
- **Cause:** heartbeats waited behind the append in the one queue of each peer, for longer than the election timeout. Up to 256 KiB they also shared its connection.
- **Fix:** during a transmission of 32 KiB or more, envelopes without appends or snapshots use a second queue, and that transmission uses another
  connection. Appends keep their order. Envelopes could always be reordered, so safety is unaffected.
- **Needed with it:** each heartbeat response makes Raft repeat a probing append, so repetitions wait for the end of the transmission. The timeout now grows
  from 32 KiB instead of 256 KiB, or an entry between the two would never arrive.
- **Result:** the tester's three settings have no election. At 1 Mbit/s the entry takes about 25 s, since the first attempts still time out.
- **Cost:** one more goroutine per peer. No format changes.
- **Test:** `TestLargeEntryOnSlowLinksCausesNoElection`.
