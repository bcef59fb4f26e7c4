# Replaced machines founded a second cluster

Found by the independent test of the operator's tools at 96954ca.

- **Showed:** A and B had been replaced, and kept restarting with new disks. When C's ledger was removed, the three founded an empty cluster, which all clients used.
- **Cause:** a group is founded when all peers of the credential have no ledger. None kept a record that the group had moved.
- **Fix:** a coordinator that sees a replacement, or is refused by a group, writes `DIR/has-replacements`. Neither it nor a peer that asks it then founds a group.
  The file names the members, so it can rejoin them if they are running. A group with another first term no longer excludes a replacement.
- **Failed first:** a marker only after a refusal. In the original case A and B start after C has stopped. That run also showed the empty cluster excluding the real one.
  The independent test of this fix then got the marker from a mistyped address, before any group existed (`TestStartAtAnUnlistedAddressDoesNotPreventTheFounding`).
- **Open:** if all machines of the credential get new disks before any of them meets the group, their input is that of a first start. The manual now says to
  update the credentials after each replacement.
- **Cost:** to found a new cluster with such a directory, remove that file, as the log says.
- **Tests:** `TestReplacedMachinesFoundNoSecondCluster`, whose part `without contact` is expected to fail.

## A token that is installed again

Still open, as the independent test of the cluster at b8e0d463 confirmed. With the token, empty coordinators have exactly the input of a first start, so no
rule of theirs can refuse it. A token that expires would depend on clocks, and break a late first start. A worker or storage node that has kept its
directory detects the second cluster. `TestReinstalledFoundingTokenFoundsNoSecondCluster` is expected to fail.
