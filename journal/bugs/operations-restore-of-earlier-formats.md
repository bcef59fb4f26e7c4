# A restore made neither of its checks on the ledgers of 71c2008 or earlier

- **Found by:** the independent test of operations at dda5e7df.
- **Symptom:** a lagging ledger beside a storage node with a later revision was restored with status 0. Two current ledgers of three, beside a removed one, gave status 3.
- **Cause:** those formats do not say whether a disk has caught up, so none counted as intact. The comparison with the stores needed an intact one.
- **Fix:** any coordinator's ledger is compared with the stores. An earlier ledger counts as intact if no other is later, and as emptied if it has no entry.
- **Rejected:** counting each as intact. A partly refilled ledger and a lagging one would be a majority. Under the new rule both must end at the same entry, and precede no store's revision.
- **Cost:** two intact earlier ledgers of different lengths, beside a lost one, still give status 3.
- **Test:** `TestRestoreJudgesTheLedgersOfEarlierFormats`.
