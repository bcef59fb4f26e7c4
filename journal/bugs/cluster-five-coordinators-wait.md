# With one of five coordinators dead and two restarting together, the cluster waits

Found by the independent test of the cluster at 76ef93c. No protocol avoids this wait and keeps these three promises:

- **S.** No acknowledged job is lost while only a minority of the coordinators has an old or empty disk.
- **L.** A connected majority of which no member has restarted commits, even if the others never return.
- **T.** Neither depends on a clock or on a bound of a delay.

A disk cannot show its own age: a snapshot of a block device keeps all inode numbers and times.

## The argument

It has the order of the case `cluster/five-coordinators-wait-with-four`. The coordinators are A to E. Both histories begin alike: D falls silent, and the other
four commit job 1. They may run any protocol for any time, and write anything about D into their logs. At time t, the messages between A, B and C, E stop.

1. D was only cut off. At t it reaches A and B again. These three are a connected majority without a restart, and cannot tell C and E from dead machines. By L they commit
   job 2. Then D dies, and A and B restart from copies of their disks at t. Two of five have an old disk.
2. D was dead. A and B are killed at t, and restart with their disks when they do in the first history.

Afterwards A, B, C and E have the same disks, the same memory and the same messages in both. By T, the length of the interruption excludes neither. If the four serve
in the second history, they serve in the first, without job 2, which breaks S. So they must wait for D, or for the operator's `--replace`, which declares D's disk lost.

**An exclusion of D in the log does not help.** If A, B and D may end it without C and E, the first history remains. If they may not, they wait in the first history, although
no member has restarted and only two have failed. That breaks L for an ordinary sequence: one partition heals, and another begins.

## The general condition

Let U be the unreachable members and R those that have restarted and not caught up, with at least one of each. If together they are a majority, choose one of that size
with at least one member of U. Its members of R are then a minority, and the two histories apply with it in the place of A, B and D. That includes
[one of each among three](K28-one-dead-one-restarting.md). If they are no majority, the members that have caught up are one, and `evaluatePeerReports` continues. So it does if U is empty.
`TestMemberWaitsOnlyIfUnreachableAndStartingMembersAreAMajority` compares the code with this condition for three and five members, and docs/cluster.md states it.

**Not covered:** a member that stops on SIGTERM could first tell the others its last position, which would exclude the first history. It does not, so such restarts wait too.
The case kills its coordinators, as a power loss does.

## Second reading

A second reader has confirmed the general condition for a fixed membership, and objected that a logged exclusion of D might avoid the wait in the order of the case. The first
history was then extended to answer that. Another reader has confirmed the extension: in the first history only A and B have old disks, D's is intact but unreachable,
and no message or disk of the four survivors differs from the second. The case requires progress there, so it stays an expected failure.
