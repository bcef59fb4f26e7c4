# Full storage nodes stopped the repair, and jobs lost their inputs

Found by the independent test of the operations at 298be44.

- **Showed:** the storage nodes were full, so new blobs had two copies on coordinators. Two coordinators lost their disks 45 s apart, and jobs lost their only input.
- **Cause:** an upload passes over an owner that fails, but repair counted every owner that answered.
- **Fix:** a node that lacks a part of its share for three rounds, for any reason, counts only for the blobs that it confirms. The next nodes fetch the others.
- **Failed first:** only logging a substitute's own failure. The independent test of this fix filled the substitute too, which stayed `complete` (`TestFullSubstituteIsPassedOver`).
- **Rejected:** treating it as dead. That copies the whole share of full storage nodes to the coordinators, which then refuse jobs.
- **Cost:** while a node lags, each other one probes its copies for up to 6 s per round.
- **Test:** `TestOtherNodesKeepTheCopiesThatFullOwnersLack`.
