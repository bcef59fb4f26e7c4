# Races that no rank observes

## Problem

With one class per order of conflicts, ordinary correct scripts that 71c2008 passed were `UNKNOWN`. A rank may switch
for free when it waits or ends, so ranks^steps winners of an ignored `mkdir`, or 2^ranks listings, need no preemption.

## Decisions

**Observers are evaluated, not pattern-matched.** The pure expression around a call becomes a lambda. It runs on both
results of a `mkdir`, or on a probe that records `len` and `in` and is given other lengths. Any other use of the probe
leaves the footprint as it was. Running a whole execution with inverted results would cover more forms, but it doubles
each recording and cannot cover 2^63 listings; it was not built.

**Merging is assumed and then verified.** Making attempts commute like updates was rejected on paper: one rank that
tests for the directory would then see 2^ranks subsets, where it had one class per winner. Merged steps therefore
conflict with nothing, and an execution in which anything else races with them restarts the search without that merge.

**No edge from "any one of these calls" is needed.** Each attempt is a change of its own in the graph, and the name
exists if any has persisted.

**A relaxed class may prove a pass, and its failures need a real execution.** If one is neither confirmed nor refuted,
the search restarts with exact classes. Likewise a barrier forgets the order of unsynced changes in different
directories only until a refutation has used such an order.

**`continue` repeats the finished levels.** It raises the budget 64 times, so the repetition is about 2% of the new
search, or 25% for a job that needed the full three minutes for one preemption (both by calculation). A stored frontier
would cost storage for each `BOUNDED` job, and make a trace depend on an earlier job.

## What each change gains

Executions of the search alone, one run each. "Over" means that the run was stopped after a few seconds.

| change | script | before | after |
|---|---|---|---|
| merged attempts | 4 ranks, 24 steps, no barrier | `UNKNOWN` | 2 |
| merged writes | 16 ranks write one header | `UNKNOWN` | 2 |
| `in` reads one name | 12 ranks look for their own file | `UNKNOWN` | 1 |
| thresholds on `len` | each of 8 ranks commits if it lists all markers | `UNKNOWN` | 255 classes, complete |
| a guard before an ignored attempt is dropped | 4 ranks, 4 steps | 32 | 2 (also with 64 ranks) |
| name filters | 4 ranks remove their own temporary files | over 235 | 2 (also with 64) |
| `all` short-circuits | 4 ranks, 4 steps | over 261 | 1 (also with 64) |
| no reversal that would only wait again, and a writer yields after a marker | 16 ranks, a filtered count, 4 steps | over 198 | 2 |
| a reached threshold ignores later names | 16 ranks, 4 barriers made of files | over 110 with 4 ranks | 61 |
| unsynced order per directory, and a woken sleeper runs first | `locked_cache` without syncs, 32 ranks, 3 steps | no bound | 35, complete |
| the bounded search runs a woken rank first | 8 heartbeats, one preemption | over 438 | 157 |

PCT missed a race in a work queue that needs two preemptions a few steps apart. Every second sample now preempts at one
call site, and alternates with the first rank that conflicts. It finds that race with the default budget.

## What enumeration and tests have found

The first four each needed thousands of random programs.

- A sleeping block's own increment counts towards its threshold.
- The siblings of a node were missing from its sleep set when footprints were compared. That gap was older.
- Any increment can replace the one that a reversal removes, so it does not cover the race.
- An increment does not happen after a read below the threshold, but changes it if it runs first. With counters, a
  reversal begins only with steps that it needs. That doubled the executions of a commit by the last rank (591, 1,256).
- The default order of ranks survived a barrier, so two merged executions diverged, and the recorder panicked.
- A script's own function `len` was taken for the built-in one, which was a false pass.

## The cost of a night

Single runs on a loaded machine. The critical path is that of `bench/counting`.

| change | script | before | after |
|---|---|---|---|
| no reversal for a sleeping rank that nothing wakes, with its increments numbered as in the reversal | a commit by the last of 10 ranks, one preemption | 3,699 executions | 763 |
| after a reversal, ranks alternate until one changes something; the alternatives of such a node run in one round | 48 ranks elect a leader in 2 steps | a critical path of 18.5 s | 8.7 s |
| consecutive items share a recording, a class brings its pairs, and ranges are a third as long | the same | 22.6 core-seconds, 10.6 s | 15.9, 3.9 s |
| a class whose files repeat the first execution's skips the test of the bare guarantees | 64 ranks, 256 MiB | 43% of its profile | 3% |
| samples take the last quarter of the budget even without a verdict, and every fourth interleaves all ranks | a queue whose bug needs 6 preemptions | `BOUNDED` | found |

Running a node's alternatives together gained nothing by itself. Each loser's path look-up was an initial of every reversal, so the
winners formed a chain of nodes with one alternative each.

Of 14 seeded bugs in queues, locks and commits of 6 and 12 ranks (model-labelled), the search finds 13 in 5 to 31 core-seconds. 71c2008
finds 10, and has no result for 2 after 150 s. Both miss one that needs a rank to lose 10 locks while no task has ended.

## What still explodes

- n ranks that take a lock in turn have n! orders without a preemption. If each appends its number, each order leaves
  another file, and a check can reject exactly one. Only a symbolic order could cover them. If they only count, the
  orders still differ in whose files precede each count.
- A commit by the last rank has n(n+1)/2 classes with one preemption, and the bounded search takes about 3n² executions.
- An election after which the winner's calls meet its own has a class per winner, and each is recorded and evaluated. One relaxed
  class, with those calls on a rank of their own, could replace the evaluations but not the recordings, which are half of the cost.
  It was not built.
- After a refutation, a barrier keeps the order of all unsynced changes, so the classes of its phases multiply.
- A poll that shrinks a list of pending markers has a class per order. States merge only at barriers.
- A monitor that reads the values of heartbeats has a class per combination, and is `BOUNDED`. So are eight ranks that
  retry a lock for three cache entries.
