# A backup of an earlier release bypassed the comparison of histories

Found by the independent test of the service's fixes. A coordinator with an abandoned backup of 0f8e7ff rejoined, and denied acknowledged jobs.
Disk version 1 has no term records, and none was derived for a term that began before the snapshot.

That term now gets a partial record: the snapshot's index bounds its start, and any later command gives its leader's nonce. `TermRecord`
gains a field, in the unreleased disk version 2 and in envelopes.

Open: a log that ends exactly at its snapshot has no nonce. It is not recognized if the new history has that term at that index.

Tests: `TestVersion1DiskContradictsOnlyAnotherHistory`, and `TestVersion1DiskThatEndsAtItsSnapshotContradictsAnotherHistory` for the open part.
