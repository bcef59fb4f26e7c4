# Local runs: order, stopping and resuming

`check` runs the same unit trees as the cluster, on a pool of goroutines, and shares the cluster's reporting code.

## Order of units
The first version always took a unit of the most costly job, to shorten the whole batch. An end-to-end test showed
the cost: with one long correct job and one short broken job, `--fail-fast` had not fired after 400 s. That run also
had the unit described below, so the two causes were not measured apart. The pool now takes one unit of each job in
turn, the most costly job first. All root units, which hold the class engine's findings, run before any other.

The cluster's order later replaced that: the most costly job first, in rounds of 256 units. A small job then waited for up to 256 units of each larger
one. Now half of the cores take the job that has used the least processor time, in steps of 2 s, and the other half keep that order, so long paths still
start early. The wall time of a batch was not compared.

## Stopping
The first version cancelled the context and waited for the running units. With `--engine explicit --state-budget
1000000000 --timeout 1s`, the command was still planning its sample after 20 s, because that loop does not read the
context. Requiring a check in every loop of every engine would break again with the next loop. The pool instead
abandons a unit one second after the stop, since the process is about to exit. Workers cannot do this.

## Resuming
A stopped job must be resumable, but `check` has no ledger. A unit's result is a function of its job and the unit, so
`--cache-directory` stores each result, and a rerun walks the same tree and executes only what is missing. The key
includes the hash of `crashcut`, so a new engine never reads an old result.

Night of seed 2, 300 traces, `-j 6` on a shared machine, one run each; states and findings were identical:

| run | wall time | processor time |
| --- | --- | --- |
| empty cache, also writing witnesses | 58.4 s | 281.5 s |
| full cache (2.6 MB) | 0.18 s | 0.43 s |

It is off by default because nothing evicts entries, and because a timing taken with it is not a cold one.
