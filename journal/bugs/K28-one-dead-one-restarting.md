# With one of three coordinators dead and another restarting, the cluster waits

From the project's own records. It stays, because no fix keeps the promise about old disks. Consider two histories:

1. C is cut off. A and B commit a job. A dies, and B restarts from an earlier copy of its disk.
2. C is cut off. Nothing is committed. A dies, and B restarts with its current disk.

B and C have the same disks and exchange the same messages in both. Any rule that continues in the second loses an acknowledged job in the first,
where only a minority has lost its disk. A logged exclusion of the dead member would only [move the wait](cluster-five-coordinators-wait.md) to a majority
that has not restarted; see also [replication](../replication.md). It is a limit, which `TestRestartedMemberWaitsWhileAnotherIsDead` pins.

`ApplyConfChange` outside the log (K31) stays too. It is the library's only way to lower a follower's match index, no failure is known, and
the simulation fails at seed 0 without it.
