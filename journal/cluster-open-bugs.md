# Open bugs and weak points of the cluster, examined again

From the project's own records.

| item | decision and reason | test |
|---|---|---|
| A restore undoes revocations until `nodes wait` | Open. The restored coordinators have the same disks whether or not a revocation followed the backup, and cannot tell a restore from a power loss. To refuse the credential, they would have to refuse everyone after each power loss until an operator confirms, or believe the workers | `TestRevocationsOutlastARestore` |
| Another user's page can read the token of `crashcut web` | Open. A script of the same origin can open the page and read it, wherever the token is kept. A cookie would also go to every other port. A host `RANDOM.localhost` per run would work, but only where the browser resolves such names | `TestTokenIsNotInTheStorageOfTheSharedOrigin` |
| Scratch space is polled | Open. `RLIMIT_FSIZE` limits the offset in one file, so it refuses sparse images and bounds no total. A tmpfs per sandbox would hide the images from the worker, and turn a scratch disk into memory | `TestScratchLimitHoldsBetweenPolls` |
| A turn can take over 5 s | Open. A unit that hangs looks like any other until it has run. In any order, the last of n developers on s slots waits n/s turns, and a turn cannot be shorter than a heartbeat | `TestShareArrivesInTimeBesideMoreHangingDevelopersThanSlots` |
| A backup starts only at its original addresses | Open. A copied directory that started at another address would be a second process in one slot, so a move needs an explicit command, which is a new feature. Host names can be pointed at new machines | `TestBackupStartsAtANewAddress` |
| Two inputs that no command has named together replace each other | Open. `submit ocean/save.star` and then `submit land/save.star` are the same commands on the same files as `submit build1/save.star` and then `submit build2/save.star`, where the manual promises the replacement | `TestInputsThatNoCommandNamedTogetherStayApart` |
| Two histories of earlier releases can mix at the first start | Open. Their snapshots have no identity, so a later one of another history has the same records as one of a member that is merely ahead. To refuse it would halt each upgrade with a lagging member | `TestVersion1HistoriesWithoutACommonTermContradict` |
| A removal of scratch files that spares the marker fails the audit | Open. Recovery itself removes files of the image, so their absence afterwards shows nothing. To repeat a failed audit had let nondeterministic targets pass | `TestRemovalOfOneImageFileVoidsAReplay` |
| Disagreements are recognized by their text | Kept. Released targets send only text, so a flag would be a second mechanism. The risk is a reworded message, which a test now finds in the source | `TestEachMessageOfADisagreementIsRecognized` |
| `ApplyConfChange` outside the log | Kept. The documented alternative is an election at each restart of a follower. A test now pins the effect, so an upgrade of the library cannot lose it silently | `TestLeaderDiscardsAcknowledgementOfFormerIncarnation` |
