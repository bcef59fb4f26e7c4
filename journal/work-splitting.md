# Dividing an exploration by its work

Times are core-seconds of single runs on a loaded machine, where repeated runs differed by up to a factor of two. The solver and the lazy
evaluator became faster at the same time, so only pairs from one build show what a change gains by itself.

## Problem

Shards were fixed by hashes. A unit that asked for them discarded its work, each shard repeated the root of the check, and one task ran
in one unit however long it took. A continuation was a second mechanism, which found its task by running the ancestors again. That
passed states falsely: a lazy ancestor that completed with the higher budget spawned tasks that counted as finished.

## Design

A *part* names tasks with their classes, and a check's task carries its function and item, so nothing but recovery and the prerequisite
phases runs again. Work is a weighted count of runs, disk calls, solver steps, new operands of formulas and interpreter steps. On the
costliest phases of a night it is within a factor of two of the time. Without the operands it was up to seven times too low.

A unit extrapolates after 60 ms, and defers only what parts would finish sooner, their setup included.

| work | what parts get |
| --- | --- |
| tasks of an independent phase | the remaining tasks. The sample is drawn at random, because keys sort by kind |
| `ForEach`, in any phase | ranges of indexes |
| a depth-first search | its open branches, halved until random paths estimate them to be alike |
| a lazy check that ends in a loop with independent iterations | slices of the loop |
| any lazy check or restart | ranges of the events of one process |

A lazy run merges its branches, so it is given up and starts again. Ranges are used only if each leaves at most two thirds of the
micro-operations of the task's files open, and all together at most twice their number. One run of the stock interpreter predicts those files.

## Results

The checks parse text logs with `rpartition`, `isdigit`, `int` and `max`. Figures are for the exploration alone.

| workload | undivided | total | longest chain | divided by |
| --- | --- | --- | --- | --- |
| one log of 1,000 lines, synced every 20 | 8.6, with its audit | 3.1 | 1.1 | ranges |
| the same loop in `restart` | 2.2 | 1.4 | 0.6 | ranges |
| the minimum over 16 logs, with barriers | over 30 | 9.5 | 2.8 | ranges |
| a test, and then a loop over 16 logs | over 30, earlier build | 14.0 | 1.0 | slices, then ranges |
| 16,384 runs of the stock interpreter, whole job | 21.8 | 22.3 | 6.8 | open branches |

Ranges cost less in total than the whole, because the formulas of a run grow with all open writes.

With a budget of 5 to 8 ms, 75 of 123 small night jobs were divided. All kept their counts and finding IDs. In 14 of the 61 divided ones with
findings, the witness or its orderings differed from the undivided job's, because the search for it depends on the order in which terms were
built. In one, whose finding has two symptoms, so did the title and the `cause_id`. That was [fixed later](bugs/commands-K17-division.md).

## Continuation

| job | fresh, with the high budget | before: units, time | after |
| --- | --- | --- | --- |
| 40 tasks of 1,024 paths | 1.5 | 17, 1.5 | 7, 1.4 |
| one task of 262,144 paths | 18.7 | 19, 9.3 | 36, 5.5 |
| a `json_lines` job after `--run-budget 1` | 1.2 | 13, 7.8 | 4, 0.5 |

The class of the unfinished paths is a large formula, and exploring exactly that class took 84 units and 7.7 s in the last row. So the lazy
evaluator takes over all states of its fallback, and a limit in a phase that others read repeats the program from that phase on.

## What failed

- Dropping the initial shards of a check that parses: the exploration of 918-083 ended after 2.2 s instead of 1.0 s, at the same total.
- Eight equal ranges within two sync periods: the first three took 1.1, 4.4 and 8.7 s, because all earlier unsynced writes stay open.
- Exploring the sectors only within a range saved a quarter of the time, but hid the preimage of a checksum whose data is written after
  the range, and `two_slots_synced` became unexplorable. The results above still have that restriction. With a later build, the first and
  third row take 1.4 and 4.5 s in total with it, and 1.9 and 5.6 s without, with chains of 0.65 and 1.5 s.

## Open

- A lazy task without a sync between its writes and without an independent last loop stays in one unit.
- So does a function that cannot finish within the default run budget: 25 s for a file of 30 sectors and `title()`. Its search of few losses
  lies almost wholly in the one class in which nothing is lost.
- A built-in function is charged 0.3 ns per byte. `title()` takes 10, so the lazy evaluator's attempt is 6 s of the last row of the results.
- A fresh job with a high `--run-budget` enumerates in the lazy evaluator, in one unit.
