# Open bugs and weak points of the cluster, examined again

From the project's own records.

| item | decision and reason | test |
|---|---|---|
| Another user's page can read the token of `crashcut web` | Open. A script of the same origin can open the page and read it, wherever the token is kept. A cookie would also go to every other port. A host `RANDOM.localhost` per run would work, but only where the browser resolves such names | `TestTokenIsNotInTheStorageOfTheSharedOrigin` |
| Scratch space is polled | Open. `RLIMIT_FSIZE` limits the offset in one file, so it refuses sparse images and bounds no total. A tmpfs per sandbox would hide the images from the worker, and turn a scratch disk into memory | `TestScratchLimitHoldsBetweenPolls` |
| A turn can take over 5 s | Open. A unit that hangs looks like any other until it has run. In any order, the last of n developers on s slots waits n/s turns, and a turn cannot be shorter than a heartbeat | `TestShareArrivesInTimeBesideMoreHangingDevelopersThanSlots` |
| A removal of scratch files that spares the marker fails the audit | Open. Recovery itself removes files of the image, so their absence afterwards shows nothing. To repeat a failed audit had let nondeterministic targets pass | `TestRemovalOfOneImageFileVoidsAReplay` |
| Disagreements are recognized by their text | Kept. Released targets send only text, so a flag would be a second mechanism. The risk is a reworded message, which a test now finds in the source | `TestEachMessageOfADisagreementIsRecognized` |
| `ApplyConfChange` outside the log | Kept. The documented alternative is an election at each restart of a follower. A test now pins the effect, so an upgrade of the library cannot lose it silently | `TestLeaderDiscardsAcknowledgementOfFormerIncarnation` |
