# On slow links, one large result deposed leader after leader

Found by the independent test of the cluster at bccd09f.

- **Showed:** at 1 to 4 Mbit/s, a result of 328 kB caused 13 to 28 elections, and `submit` gave up.
- **Cause:** heartbeats waited behind the append in the one queue of each peer, for longer than the election timeout. Up to 256 KiB they also shared its connection.
- **Fix:** during a transmission of 32 KiB or more, envelopes without appends or snapshots use a second queue, and that transmission uses another
  connection. Appends keep their order. Envelopes could always be reordered, so safety is unaffected.
- **Needed with it:** each heartbeat response makes Raft repeat a probing append, so repetitions wait for the end of the transmission. The timeout now grows
  from 32 KiB instead of 256 KiB, or an entry between the two would never arrive.
- **Failed first:** an unlimited bypass. It kept a leader whose link alone was slow. Only a Go test at 8 KiB/s shows that; on real processes,
  one gap of 47 s did not repeat. A leader cannot tell
  which end is slow, so the bypass ends after 10 s of slow transmissions in a term, and that limit doubles each time that it is reached.
- **Then:** at 1 Mbit/s two elections remained, because the first attempts timed out and together reached the limit. A transmission now
  continues while the bypass reaches its peer, and the limit applies to each one. At 60 KiB/s, 330 KiB are sent once instead of three times.
  One transmission of over 10 s still causes an election, on purpose.
- **Cost:** a leader with the only slow link is replaced 10 s later than before. No format changes.
- **Tests:** `TestLargeEntryOnSlowLinksCausesNoElection`, `TestLeaderWithTheOnlySlowLinkIsReplaced` and `TestEntryThatOutlastsTheBypassIsCommitted`.
