# Rolling upgrades

## Problem

Coordinators cooperated only with equal versions, and the first command of a later engine ended all unfinished jobs. Each release so far
has changed the engine, so negotiating only the ledger's format would have made no real upgrade a rolling one.

## Options

| option | result |
| --- | --- |
| an operator's command that finalizes the upgrade | It permits going back for longer, but ends the unfinished jobs at that moment, and can be forgotten. Not built |
| new workers run the units of the previous engine | That is the code for earlier engines which was just deleted. Not built |
| each command carries the cluster's `ledger.Release`, and each job runs on workers of its own engine | **Chosen.** The leader raises the release once all coordinators report the later one. Earlier workers finish the earlier jobs |

The cost falls on the next release: it must serve this API and peer protocol, write commands of `ledger.OldestRelease`, and merge the
results of that engine. While engines are mixed, each grant takes the scheduler's slow path, without affinity or queued units.

## Test

No next release exists, so one was made from this source with ledger format 10 and engine 7. Three coordinators and four workers ran
a night of 30 scripts, while a loop ran `status`, `submit` and `cancel`. The coordinators were upgraded in turn, one went back and forth,
and then two workers followed. 0 of 156 commands failed, the slowest three took 0.8 s together, and all 30 jobs were complete and right. A
client of engine 7 was refused with the remedy before the last coordinator, and served after it. This shows the mechanism, not that a
release with real changes keeps its side.
