# Extra copies stayed while a storage node was dead

Found by the independent test of the promises before 298be44.

- **Showed:** three storage nodes stopped and two returned. The coordinators stayed full, and refused jobs.
- **Cause:** repair chose a blob's owners among the nodes that answer, and removal among all nodes, so it waited for the dead one.
- **Fix:** both use the nodes that answer. A node still removes a copy only after three that precede it have confirmed theirs, so the first three holders never remove one.
- **Cost:** none.
- **Test:** `TestSurplusCopyIsRemovedWhileAnOwnerIsDead`.
