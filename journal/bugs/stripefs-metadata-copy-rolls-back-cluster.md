# An earlier copy of a metadata server rolled back the other one, and IDs were reused

- **Found by:** the independent test of stripefs at 9bdd6d9a.
- **Symptom:** after a kill of all servers, a copy of metadata0 from a clean stop was accepted, and its saved tables undid synced changes on metadata1.
  Copies of both metadata servers were accepted too, and so was any copy directly after `recover`. After `recover` had accepted a copy, a new file got
  the ID of an existing one, and a client from before it could continue.
- **Cause:** only the tables recorded progress, and they are lost in a kill, emptied by `recover` and part of the copy. The copy also has an earlier
  epoch and boot verifier. The `recover` of 76ef93c left saved tables valid.
- **Fix:** all servers durably record a generation of each server. It advances when saved or empty tables are used, and in `recover`, which also raises
  the epochs above all IDs in use and the boot verifier of metadata0 above all incarnations. The mark of a recovery invalidates saved tables.
- **Failed attempts:** none. A comparison of the backup with `ActiveBoot` would miss a metadata1 that has not restarted since the copy.
- **Cost:** one sync on each server when a metadata server starts after a clean stop. `recover` reads each entry once more, and syncs each server twice more.
- **Test:** `stripefs/earlier_copy_test.go`; cases `stripefs/earlier-metadata-copy-rolls-back-other-server`,
  `stripefs/earlier-copies-of-both-metadata-servers-are-accepted` and `stripefs/ids-are-reused-after-earlier-metadata-copy`.
