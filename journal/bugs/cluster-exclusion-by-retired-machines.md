# Retired machines stopped intact coordinators

Found by the independent test of the operator's tools at 96954ca.

- **Showed:** after all three coordinators had moved, the emptied old machines founded a group. At the next election, two new coordinators marked themselves as excluded.
- **Cause:** a replacement asked every address of its credential, and took any group without it for the restored cluster.
- **Fix:** it asks only its own members, and a group with another first term does not answer. Two groups without a common member cannot merge.
- **Cost:** a restore that has undone the replacement of every coordinator no longer stops those machines.
- **Test:** `TestReplacedMachinesFoundNoSecondCluster/without_contact` fails if the second group stops a coordinator.
