# Confirming the failures of the contract graph

## Problem

A failure of the contract graph becomes a finding only if real servers reproduce it. At 71c2008 a heuristic chose the execution: pauses
before lost calls, the lossy directories apart, and each rotation of the lossy files. A failure that none of those had counted as refuted.
A prototype of the schedule search missed 3 of 444 broken scripts, all at that step, and dropped unconfirmed failures of 12 night jobs silently.

## Deriving the execution

| option | result |
| --- | --- |
| more heuristics for pauses and placements | rejected: it can refute nothing |
| learn from the persistence graph of a failed attempt which disk call forced the lost one | not built: it needs a map from changes to disk calls for every build, and its refutations would be inferred from single executions |
| solve for order and placement under declared guarantees | chosen |

The solver builds one candidate, finds the shortest reason for which it forces a lost change, and negates each literal of that reason in
turn. A literal orders two steps, or puts two locations on one server or apart. It agrees with enumeration of all orders and placements on 3,000
random problems. A refutation uses only changes that the recorded execution shows as local disk calls on the declared server, so a build that keeps
names in a log refutes nothing by its journal. A derivation assumes a journal everywhere, which cannot hide a failure.

A failure is confirmed by a new *cause* in the derived execution, and not by its assertion alone, because a user may accept the first cause.

## Dividing the search

Subtrees with their own known causes would retain executions that depend on the division. Confirming against one snapshot per round would repeat
each confirmation up to 64 times. Instead, the result is that of one sequential loop. Children evaluate its next items in advance, and the join repeats
an item only if it has a failure and the known causes have changed since. A test compares the trace files of three divisions byte by byte.

## Results

Single runs on a loaded machine. Of 140 random workloads on all six models, 33 needed a derived execution and 4 a refutation, and none had an unresolved
failure (`go test ./test/schedules -run EachContract -cases 70`). No refuted failure occurred in 16 further executions each.

Of 460 scripts of the independent race reference with four fresh seeds and `--executions 1`, all 344 broken ones fail and all 116 correct ones pass,
none `BOUNDED`; 120 of the broken ones need two or more preemptions. Two broken ones also had an unresolved failure. One needed a move that another rank has seen to count as
returned. The other remains, below.

## What failed

- Locating a write's sectors with the trace's slice finder missed short payloads. The lost data then seemed to be written by the request for
  the size, and another rank's `fsync` ran in between. Pieces are now matched by prefix.
- Under `ext4-writeback` and `posix`, stripefs discards data beyond the synced length, so data must be synced in order to *survive*. Without
  that guarantee, 6 of the first 10 random workloads on those models had an unresolved failure. Two of those had a cause that named an
  `fsync`, which has disk calls there but no change in the graph.
- Keeping only failing executions left the calls of other branches untested in the file system's layer. A class with a new call site is retained.
- The rules for conflicts also raced a move in each placement, which the mutant `move-unlocks-early` needs. They also ran a race after all other ranks, whose writes would
  hide the damage of `write-ignores-generation`. Both are now plans of the file system's layer. The late race
  interrupts the write that reaches furthest: a concurrent larger write explained the size under `write-ignores-racing-truncate`.
- An empty write read the file's size, and so raced with every extension: one checkpoint of 40 ranks had 163 classes and no end. It now reads only the existence.
- Under another contract, the program's calls decide the file system's verdict, so one execution of each class is judged.

## Limits

- A second crash must be confirmed only once per assertion. Its other causes get one derivation each, in the first class that fails.
- The syncs that surviving data needs are chosen greedily. A wrong choice leaves the failure unresolved, and never refutes it.
- Extensions commute, so a class does not say which of two writes has raised a size. A size refutes a loss only if it does so for each of them.
- `continue` repeats the search from its start.
