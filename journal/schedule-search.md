# The schedule search

## Problem

About 25 rules chose a script's executions. Against a brute-force reference they passed 18 of 144 broken scripts that
need two preemptions, and ten ranks that poll for markers got no verdict. A prototype of source-set DPOR missed 3 of
444, but had atomic calls, guessed awaits from 25,000 repeated `exists`, and bounded reversals, which is no bound.

## Decisions

**Steps are requests, and a locked section is one step.** Inside `rmdir`, a move or `truncate`, other clients get only
EAGAIN or ESTALE and retry, so the section is atomic (Lipton's reduction). Two ranks that retry a refused `rename` would
otherwise wake each other with their locks forever.

**The bound is applied to the program, not to the reduction.** Sleep sets are unsound under a preemption bound. BPOR
gives most of them up, and the slack of bounded optimal DPOR is the number of ranks minus two. Neither was built. For a
fixed set of k preemption points the program consists of atomic blocks, all of whose orders have at most k preemptions,
so unbounded DPOR on blocks is sound. Classes recur under several sets of points; that costs a recording, no evaluation.

**Zero preemptions can be exponential.** A rank that lists while 63 others create sees 2^63 listings without any
preemption. Such a job is `UNKNOWN`. A linear bound was built (4a8e6630): the ranks take turns in ascending order, with
one preemption. It was removed, because `BOUNDED` promises one preemption in every order.

**A task is one execution.** Depth-first order is not needed for sleep sets, only an order among siblings. A task carries
the footprints of its earlier siblings, so the tasks of a round are independent.

**An idle iteration is erased, and its rank waits.** Blocking the rank for the rest of the execution (spin-assume), as
the prototype did, enumerates the subsets of the waiting ranks. Idleness is verified: a rewritten copy of the script
compares the live variables at the loop's head. A limit is skipped by arithmetic. A timeout must be able to follow any
iteration that makes progress, so it leaves as many iterations as the loop has ever needed, and the search restarts
when that number grows.

## What each reduction gains

Executions and evaluated classes, on one loaded core. "Over" means that the run was stopped.

| change | script | before | after |
|---|---|---|---|
| a timeout that only calls `fail` is a wait | 16 ranks poll in 4 steps, with a limit | over 479, 406 classes | 62, 1 class |
| a woken rank runs at once, and then the rank that woke it | the same | 62 | 28 |
| one execution explores a branch in each phase | 64 ranks elect a leader in 10 steps | 631 by calculation | 64 |
| signatures without rank numbers and returns; chunks by stripe | 64 ranks `mkdir` and write, in 10 steps | over 17, each a class | 64, 1 class |
| a barrier forgets the order of durable changes | 3 ranks, 4 steps; the leader syncs, and all create | 81 by calculation | 3 |
| a discarded read commutes with writes | 2 readers of a log of 450 records | over 234 | 1 |

Chunks were first identified by their server. That depends on the order of unrelated creations, so 37 of 54 executions
of the last script were new classes.

## What enumeration has found

Each of these passed the first thousand random programs.

- A mark before a write made its rank look independent of a race. Races are now found between blocks.
- An initial that symmetry replaces does not cover a race, because its subtree would have added the others.
- A rank can wait and then time out, which gives other ranks a turn without a preemption.
- A block that ends with a wait can continue once a race is reversed, so its rank does not cover that race.
- Source sets assume that a reversal leaves the later step's footprint as it is. A refused `mkdir` commutes with a
  listing and a successful one does not, so a sleeping rank's own footprint is compared with the execution too.

unobserved-races.md has the later reductions, and what still explodes.
