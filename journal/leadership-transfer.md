# Transferring the leadership

Raft replaces a leader only when the other coordinators lose it. A leader with a full disk refused every job, and one that
was cut off from the workers granted no unit, for as long as the fault lasted.

| option | result |
| --- | --- |
| followers forward the workers' calls | not built: it helps neither the full disk nor blob traffic |
| the leader steps down when it hears from no worker | not built: a cluster without workers would change leaders without end |
| the leader compares itself with the followers, and transfers to a better one | chosen |

A worker without an answer already asks every coordinator who leads. Each coordinator counts the workers that reached it within
1.5 s, and the leader transfers if a follower with free space counts over 1.5 times as many. The leader counts these questions too,
not only heartbeats, so a slow leader looks equal to its followers. A submission to a full leader starts the transfer itself and is retried.

| fault in `test/fault`, one run each on a loaded machine | time until another coordinator leads |
| --- | --- |
| `fill-leader-disk` | 0.12 s |
| `isolate-leader-from-workers`, three consecutive checks | 4.2 s |
| the same with two | 2.9 s |

Three checks were near the goal of 5 s, so two are used. `TestSimulationWithLeadershipTransfers` adds random transfers to the other simulated faults.

Raft drops proposals until the successor has the whole log, and the choice ignored its lag. A successor must now hold what the leader had
applied at the previous check, half a second earlier.

## A slow leader

A leader that ran for 20 ms of each 400 ms sent its heartbeats in time, stayed, and doubled the time of a batch. Each follower now probes all peers four times per second,
and complains if the leader's median over nine probes is at least 50 ms and ten times that of another follower. The leader hands over on the complaints of a majority, unless it uses
half a core: a successor would be as busy. With that fault it was replaced after 2.1 and 2.5 s. A coordinator does so once per minute, in case the load follows the leader; the same
fault 14 s after its previous transfer lasted 8 s, until an election. A processor that is slow but fully used is not detected.
