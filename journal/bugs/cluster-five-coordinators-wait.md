# With one of five coordinators dead and two restarting together, the cluster waits

Found by the independent test of the cluster at 76ef93c. It stays open, as the [limit with three](K28-one-dead-one-restarting.md) does.

Let A and B restart, D be dead, and C and E keep running. Consider two histories, in each of which at most a minority loses state:

1. C and E are cut off. A, B and D commit a job. D dies, and A and B restart from earlier copies of their disks.
2. C and E are cut off. Nothing is committed. D dies, and A and B restart with their current disks.

The four have the same disks and exchange the same messages in both. A rule that continues in the second loses an acknowledged job in
the first. In general a starting member needs an answer from every majority that it may have been part of, and only a member that has
caught up answers for one. Safety depends on no clock, so a short interruption does not exclude the first history.

This shows that some such waits are necessary, not all. If D died long before, the others could have committed its exclusion from all
majorities, which C and E would remember. That needs changes of membership in the log and their rolling upgrade, and was not built.

The case `cluster/five-coordinators-wait-with-four` is an expected failure, and docs/cluster.md states the condition.

## Second reading

A second reader compared the argument with `evaluatePeerReports`.

- **Confirmed for a fixed membership.** If the unreachable and the starting members are together a majority, they can have committed an entry that no other
  member has. At least one of them is unreachable, and two starting ones suffice among five, so a minority of old disks hides that entry. Otherwise the members
  that have caught up are a majority, and the code continues. So the rule waits exactly when it must.
- **Not shown for the order of the case.** There D dies, and the other four commit a job, before A and B restart. C and E still cannot exclude that A, B and D
  have elected a leader meanwhile, but a logged exclusion of D would. The case therefore stays an open bug, and is no proven limit.
- The manual said "dead" and "at once". A partition has the same effect, and so has a restart before the previous one has caught up. It now states that.
