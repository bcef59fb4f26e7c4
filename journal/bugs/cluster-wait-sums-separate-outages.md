# A wait took several short outages for one long one

- **Found by:** the independent test of the cluster at 1c6f4ab2, by reading.
- **Symptom:** a client gave up after 30 s in which each long poll was cut off, although a leader had served it most of that time.
- **Cause:** only a response ended an outage, and a long poll has none for 10 s.
- **Fix:** a long poll also ends it if the leader has confirmed itself during the poll, and has not answered that it is unavailable.
- **Cost:** none.
- **Test:** `TestLongPollOutlastsSeveralShortOutages`.
