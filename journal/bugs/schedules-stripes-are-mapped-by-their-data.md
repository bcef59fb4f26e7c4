# A failure that needs an order of stripes was refuted

- **Found by:** the independent test of schedules at 1f1312d6.
- **Symptom:** racing synced writes that leave mixed stripes were `PASSED`. So was a sync that covers only one stripe of a write with more stripes
  than servers, or with equal stripes. The correct form of that script was `UNKNOWN`.
- **Cause:** the search had the schedules, and the refutation lost them in two ways. It inferred the request of a sector from the data of the disk writes,
  which is wrong for equal stripes, and for a request with several stripes. And the graph gave all sectors one order of calls. It expressed the opposite
  order on one server as the loss of the later call, which a sync then refuted.
- **Fix:** `Call.StripeServers` declares the layout, which determines the disk write of each sector; the data only confirms it. If two servers have
  received overlapping writes in opposite orders, each sector has the order of its disk writes. That is the order in every schedule of the class,
  because those requests conflict. Any other graph is unchanged.
- **Failed attempt:** only writes with one attempt were ordered so. A write that is repeated after a truncate still passed.
- **Limit:** a target without a layout, or with other disk writes, keeps the inference. The refutation attributes a repeated write to its first attempt.
- **Cost:** one more comparison of the written data per confirmed class.
- **Test:** `racing_stripes_test.go`; the cases `schedules/mixed-stripes-of-racing-writes-pass`, `write-with-more-stripes-than-servers-passes`,
  `sync-between-stripes-of-a-later-write-passes` and `sync-of-a-seen-stripe-is-unknown`.
