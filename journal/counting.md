# Counting

**Problem.** Count the down-closed sets of up to a million persist nodes, and those outside arbitrary AND/NOT formulas,
exactly. A sketch on simulated traces needed 0.4 to 7 s per large trace, 46 s for `d-rank` (a record count per rank) at
16 ranks, and knew only terms of the form "guard implies all these nodes".

Figures are seconds of logical work (`Meter.Work`, about a nanosecond per unit) unless they say CPU. The machine had a
load of 35 to 135 on 32 cores, so CPU times are 1 to 2.5 times the work. "-" is over the limit of 3 s. Instances are
forms of `bench/night` as pattern/ranks.

## Roofline

A night (seed 21) has 3.4 million nodes, which merge to 68,000 modules, and needs 75,000 subproblems. Loading and merging
take about ten linear passes at 10 ns per node, 0.35 s. A subproblem of 200 elements reads its rows three times (pivot,
and components of two branches), about 4 µs, 0.3 s in all. That is 0.65 s, against 1.2 s of work and 3.3 s of CPU under
load. The wrong guess was that counting would be the night's main cost. It is less than exploration; what matters is the
one job in several hundred that is exponential.

## Each reduction, switched off alone

| off | truncate/24 | record count/16 | truncate/16 | truncate/12, large | total of checksummed log/64 | cesm/8 | redo log/6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nothing | 0.12 | 0.42 | 0.24 | 0.10 | 0.85 | 0.23 | 0.24 |
| implications as edges | 0.12 | - | 0.24 | 0.10 | 0.85 | 0.23 | 0.24 |
| folding of overwritten sectors | 1.15 | 0.42 | - | 0.86 | 0.85 | 0.23 | 0.48 |
| Shannon expansion on truncates | 1.17 | 0.42 | 0.18 | - | 0.85 | 0.14 | 0.24 |
| factoring of terms | 0.12 | 0.42 | 0.24 | 0.10 | 0.85 | 0.65 | 0.24 |
| merging again as a subproblem shrinks | 0.11 | 0.62 | 0.24 | 0.10 | - | 0.23 | 0.38 |
| absorbing leaves | 0.12 | 0.38 | 0.24 | 0.10 | 0.99 | 0.23 | 0.24 |

- **Folding.** Sectors that are overwritten without a sync are equal chains, not modules. Their exact state needs the
  least and the greatest version of any sector. A chain of modules "the greatest version is j" suffices, because a
  reader needs version j everywhere only together with no version j + 1. That condition is often in an enclosing term;
  checking only the term itself left truncate/16 over 3 s.
- **Factoring** to a fixed point took 19 s of CPU on 7,346 terms of 250 literals (a fallback loop over 64 ranks). Stopping
  when a round removes under a sixteenth, with a filter before the sort, takes 0.7 s.
- Simplifying nested terms under their root's literals gains little (0.21 to 0.16 on one checksummed log).
- Sorting packed integers in the merge, and a bottom-up component search, were within the timing noise.

## Pivots

- After the top levels no element has much both above and below it, so the product of the two gains is nearly blind.
  Adding 60 times their sum: total of auto_fox/64 0.75 to 0.39, redo log/64 0.79 to 0.42, two others 0.17 to 0.24 and 0.08 to 0.16.
- No weighting of terms won everywhere. Of 18 variants, each was over the limit on an instance that another finished in
  about 0.1 s. Two now alternate with a shared cache:

  | | truncate/24 | truncate/16 | redo log/6 |
  | --- | --- | --- | --- |
  | all terms, by the size of the root | - | 0.14 | 0.16 |
  | outer terms, by their own size | 0.06 | - | 0.16 |
  | alternating | 0.12 | 0.24 | 0.24 |

- Worse on the total of append_log/64 (4.7): server by server, which is variable elimination over the per-server chains,
  in either direction (over 10, with at least twice the subproblems); weights by degree (over 5); counting local elements
  (over 5).
- Inclusion-exclusion on events halved the subproblems of the simulated `d-rank` at 12 ranks (7.8 to 5.4), but took
  append_log/64 from 4.7 to over 10. It is used only to split regions.
- Partitioning by rank instead of by server gave 3.7 times fewer subproblems on `d-rank`/12, but only 4.1 to 3.5.

## The record count per rank

The simulated `d-rank` at 16 ranks takes 20 s of CPU instead of 46, with the same count. Recorded on stripefs
(`bench/counting/record_count.star`) it takes 0.4 at 16 ranks and 1.3 at 24, and is over 50 at 28. What remains is the
first step: each rank creates its chunks on ten ordered name chains, so the sum has ten dimensions with a position per
rank, or a dimension per rank. Every server's weight depends on every rank's header, so neither elimination order has a
small boundary. A sweep in time has a bit per server and per rank; it was reasoned about, not built.

## Work units

| design | total of append_log/64, 3 steps | the same, 14 steps |
| --- | --- | --- |
| one process | 2.9 | 2.4 |
| restart in six regions after each failed 0.8 s | 82.9, 503 units | 15.3, 96 units |
| checkpoints, and a split after 5 s | 2.9, 2 units | 2.5, 2 units |

The wrong guess was that regions of equal size have similar work. Nearly all work is in one window, where the ranks
start together; a pivot there splits off almost nothing, and a split loses the cache (0.5 became 2.4 in 24 parts on
auto_fox/24). "Not all below this event" as a term cost over 6 in one region, and as a subtraction 2.5. A checkpoint keeps the 2 MiB of
cache entries that saved the most work. Splitting still costs: append_log/128 is 22 in one process and 67 in 38 units.

- Doubling the allowance without a bound made chains exponentially long when a slice was too short for any progress. A
  test with tiny slices found it. The allowance is now capped, and slices grow with the cost of loading.
- A single hard region inherited the whole budget, a serial chain of 40 s that set the wall time of ten nights on 1,000
  workers. The first split now divides the budget at least five ways, for a chain of 15 s. The price is that a job with
  one window of 6 to 38 s can be over the default budget.
- That total still ran in series after the exploration's shards, and set the wall time of a night. It now gets one unit
  beside them. `crashcut check` of append_log/64 with 14 steps, timed alternately: 8.3, 8.6 and 9.9 s before; 4.5, 6.3 and 7.5 s after.
- Its profile is flat (merging 20%, component search 14%, pivots 11%, allocation and collection 18%). Removing bounds
  checks from the row loops and doubling the cache's storage were within the noise, and were not kept.

## Over the budget

Counting against a prefix of the terms leaves 4e-29 of the record count at 64 ranks and 1e-6 of auto_fox/24 untallied,
instead of all. It gains nothing where most states pass (a server that replies before it syncs, 64 ranks). Descending
into the region with the most states was built for that case and removed: 25 splits did not reach an easy region, and
halving the prefix's reserve made auto_fox/24 four times worse.

## Listing

The index follows the sparse recursion with the counter as an oracle, so one code path serves all formulas. States that
are left out of a list (witnesses, or what the explicit engine judged) would each need a rank, which expands the tree
along their paths. They give their positions to the last indexes instead, which needs only a hash lookup.

## Evidence

Random graphs and formulas against enumeration (40,000 seeds once, 1,500 in CI), graphs of 500 nodes against an
independent frontier sweep, the vectors, and every unit tree and list under four budgets against all (cut, state) pairs.
On 128 recorded traces, six variants with reductions switched off gave the same counts wherever they finished.

# Second round: the jobs over the budget

**Problem.** At `496d56e`, one job in about 400 exhausted the budget in a serial chain of 12 to 66 s, which set the time of
its night. The sections above on pivots with terms and on work units describe that commit.

The corpus is every job of 40 nights (seeds 41 to 80, filtered to broken workloads and the patterns without barriers)
that took over 1.2 s of work, and 36 workloads of 12 to 32 ranks near the edge of the budget. Seeds 55 to 60 and 75 to 80
were unseen until the search was fixed. A name such as 41-040 is the seed and the job. The machine had a load of 20 to 100.

| 64 jobs | `496d56e` | `61bc317` |
| --- | --- | --- |
| 27 that were fully tallied: CPU, longest chain | 89 s, 8.8 s | 61 s, 3.8 s, with equal counts |
| 22 that are now fully tallied | over the budget | 339 s; 8 of them take one unit |
| 15 still over the budget: mean CPU, mean longest chain | 42 s, 21 s | 62 s, 7.0 s |
| of the 8 unseen jobs that were over the budget, now fully tallied | | 4 |

The last 15 cost more because the old split stranded the shares of its easy regions, and the rounds spend them. Their share of
states over the budget fell in 12 and rose in 3: 0.66 to 0.91 in 47-001, 1.3e-4 to 1.6e-4, and 1.6e-6 to 1.2e-4.

With only these packages replaced, `crashcut check` of a night on 32 idle cores, three runs each, alternately:

| seed | wall time before | after | core-seconds before | after | over the budget |
| --- | --- | --- | --- | --- | --- |
| 41 | 23.8 to 27.7 s | 11.5 to 12.0 s | 233 to 295 | 234 to 250 | 2 to 1 |
| 57 | 27.7 to 28.1 s | 13.9 to 14.5 s | 276 to 283 | 263 to 278 | 4 to 2 |

## What made counts cheap

The wrong guess was that these jobs were all of the `d-rank` kind. At least six of 27 had 4 to 12 ranks, and were hard by accident.

| change | its own gain, in seconds of work |
| --- | --- |
| "x and not (x and y)" becomes "x and not y" as formulas are built, and literals are minimized again. A checksum's guard had 800 such levels that were one cube | 65-137 2.4 to 0.01; 42-100 0.90 to 0.05; 43-079 0.48 to 0.01 |
| separators: a greedy elimination order over chains, with the median of the first chain as the pivot | redo log 41-040 over 2 to 0.05; truncate 46-030 over 2 to 0.01. Alone it is over the limit on nearly every trace with `fsync` |
| only the outermost terms with literals weigh, by the size of their root. A coordinate search over the weights drove that of deeper terms to 0 | geometric mean of 16 jobs 0.71 to 0.35; truncate 61-016 over 3 to 0.37. It replaces both earlier weightings |
| one Shannon expansion per group of sectors, instead of one per version of the file | loading 65-002 2.85 to 0.29 |
| a new poset at 83% instead of 33% of the size, down to 256 elements. Merged elements give better pivots | geometric mean of 12 totals 0.72 to 0.47. With the next row, two nights 3.2 to 2.5. At 128 ranks nothing |
| with terms, a preference of about 5% per server index | geometric mean of 20 jobs 0.86 to 0.73. Without terms it loses 30% |

## What did not

- **Subtracting a term**, count(not T) = count() - count(T), for components with at most 1, 4 or any number of terms: no gain on 11 jobs.
- **Terms as order.** "A and not C" over cubes is 1 - [A] + [A and C], which is two new elements with the weight -1. It won
  (43-065 1.2 to 0.29) as often as it lost (0.71 to 2.25) on 36 workloads, and needs signed counts.
- **Eliminating an element with one neighbor on each side**, by scaling and one exact division. It should make the cache key
  of `d-rank` a vector of lower bounds. It gave 1.5 to 2 times at 16 and 24 ranks, and 28 stayed out of reach: a chunk that
  is written twice has two thresholds. A backward sweep on top of it was worse.
- **A sweep over ranks with a frontier per server** needs the servers to see the ranks in one order. Its states are the
  product, over servers, of the runs of swept and unswept ranks. Recorded orders have many such runs, so it was not built.
- **Longer turns for the strategy with the most progress.** An uneven pivot looks like progress: 43-065 went from 0.7 to over the budget.
- The width of the elimination order predicts nothing, because every term is a clique. Separators won at 787 bits and lost at 46.
- **The total at many ranks** is unchanged: 2.8, 25 and 188 s at 64, 128 and 256. 97% of its subproblems span several servers,
  with about 110 elements. A solver over two positions per server might make each 5 times cheaper, but their number
  grows fourfold per doubling. It was not built.

## Splitting

Regions of states lose the cache and cannot split a product. Units now exchange encoded subproblems and equations, and
never load the trace. On 64-140, which then took 9.2 s in one process:

| split | CPU | longest chain |
| --- | --- | --- |
| the largest subproblem, until there are ten, with probes of 1.25 ms | 49 s | 16 s |
| the same with 8 MiB of the cache instead of 512 KiB | 65 s | 20 s |
| weights of size to the power 3, 8 or 20 | 38 to 41 s | 10 s |
| the whole stack at which the count stopped, with probes of 50 µs, in ten contiguous ranges | 20 s | 3.0 s |

The load fell between the rows, which explains up to a factor of 2 in both columns. The search tree
is a path of hundreds of uneven branches with the hard part at its end, and a split from the top removes a few of them per round.

- Slices of 1 s and splits of 0.5 s where the budget is ample: the total at 128 ranks went from 221 units and 54 s to 131 and 37 s.
- Finding the regions in round 1 instead of 2 left the mean chain at 7.0 s, and cost the easier jobs a quarter more. Not kept.
- Splitting the region with the most states first left the same shares over the budget.
- Giving up once a sample of round 2 has failed would save about half of the work of a hopeless job. It was not built,
  because it lowers the budget by a guess.
- The total at 256 ranks takes 19 to 23 s on 32 idle cores for 327 to 368 core-seconds. That is 1.8 to 2 times its work divided by
  the cores, against a goal of 1.25. Its longest chain is 8 s, and the first rounds are narrow.

# Third round: ranks that share chains

**Problem.** About one job in 300 exceeded the budget, at 30 to 45 core-seconds per execution and a chain of 3 to 6 s. Every
other job spent up to 1.2 s on counting before its findings were reported or its fix was tested.

The corpus is the hard executions among the broken jobs of 13 nights, and variants of them with other rank counts. Figures are single
runs on a machine with a load of 30 to 70. Most are per-rank terms over name chains that all ranks share.

## Pivots

Seconds of work with one heuristic alone; "-" is over 3.

| | rollback/12 | scrub/24 | trailer/12 | redo/6 | rollback/10, 4 pages | record log/8 | text log/48 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| greatest gain, as before | 1.41 | - | - | | | | 1.32 |
| within the smallest root | - | 0.53 | - | - | - | - | 0.01 |
| gains count only the elements of terms | 0.36 | - | 1.27 | 2.03 | - | 1.05 | |
| inclusion and exclusion on cubes, once no order crosses servers | 0.41 | 0.12 | - | 0.43 | 1.90 | - | |

No heuristic wins everywhere, and equal turns doubled the cost of the jobs that the old one suits. The parts of a split are
similar, so the heuristic that finished the last part gets turns four times as long. Record log/8 takes 1.05 s whole and over 25 s in
parts that another heuristic has split. Two units therefore repeat the whole count beside the second round. In the first round they
added 1 s to the chain of every job that did not need them.

These lost: the latest element first, a sweep in time, the server that most roots share, and cubes before the order between servers.

## Loading

- Shannon expansions that did not pay took most of the loading time, once per rank. Backing off by shape: 0.62 to 0.10 s, 0.39 to 0.09.
- Simplifying each root under its literals turned 5,227 shared terms into 53,137. The shared form is now kept if that happens.
- The projection of a causal oracle's guard grew from 30,046 words to 209,557, for literals that only keep paths disjoint. One
  solver call proves them redundant: 31,965.
- Unit propagation took a pass per term on a log of 736 lines, whose terms each extend the one before. They are now sorted by length,
  and a turn ends within open branches too: 19 to 5 core-seconds, nearly all in one unit. Rewriting all terms before any assignment did not help.

## Units

A count whose subproblems are large gets 1.1 s more in its first unit: a text log that takes 1.3 s whole was over the budget in parts.
The table precedes that rule.

| execution | before: core-seconds, chain | after |
| --- | --- | --- |
| rollback/12 | 3.4, 1.6 s | 1.5, 1.0 s |
| scrub/24 | 19.2, 2.9 s, over the budget | 1.3, 0.9 s |
| rollback/15 | 40.4, 3.7 s, over | 4.2, 2.1 s |
| record log/8 | 26.6, 3.9 s, over | 22.7, 3.4 s |
| auto_fox/17 | 10.1, 2.4 s | 12.8, 2.5 s |
| seven that are still over | 30 to 44, 3.5 to 6.4 s | 17 to 32, 3.4 to 6.3 s |

Each task of the first round runs one of its own parts as a sample, and the join gives up if the estimates exceed the budget. A sample
misses often, because the hard parts cluster: with the old budget it ended four of nine hopeless counts. No count that finished took over
23 core-seconds, so the budget fell from 45 s to 32. The lower bounds of two jobs that stay over it are weaker: 0.19 and 0.49 of their
states are uncounted, against 0.13 and 0.26. Keeping the progress of every unfinished task wrote 136 MB and finished no further count.

Still over the budget: a check that compares the line counts of twelve logs, whose formula does not fold to one term per rank, and the
causal contract in executions that order all ranks.

# Fourth round: a factor graph of chains

**Problem.** Six of 2,400 night jobs exceeded the budget, at 14 to 49 core-seconds each, and so did a check that compares twelve logs.
A ring of 18 pages with 204 elements took over 1.5 s. The search on elements did not see structure of small width.

Figures are single runs on a shared machine with a load of 10 to 60, in seconds of work unless they say CPU. The corpus is those jobs
and the 290 broken workloads of seeds 3001 to 3030 that have at least 8 ranks and no barrier, with one execution each.

## What couples the ranks

About 22 chains do: the names and attributes in each server's journal, and each server's syncs. All else belongs to one file.
With a variable per chain, a count is a sum over some 22 shared positions of a product with one factor per file.

- **An event is an element with the weights 1, -1 and 1** for empty, partial and full. That is inclusion and exclusion on "all below
  is full, or all above is empty". It replaces a biclique by a star, so factors stay small. A term may require the event to be full.
- **A factor is an edge-valued decision diagram**, normalized by the greatest common divisor. Factors that differ by a constant are
  one node, which is the scaling that the second round tried by hand. A variable that separates is visible in the structure.
- **Private variables are summed out**, with prefix sums, as soon as the result is small. Shared ones are bisected.

It is polynomial in the ranks, but the exponent is the number of servers that one condition spans. With conditions on all ten, it
is Klee's measure problem in ten dimensions: about (n/10)^10 boxes for n ranks whose orders on the servers are independent.

| | search on elements | factor graph |
| --- | --- | --- |
| scrub, 18 pages | over 1.5 | 0.03 CPU |
| record log without a sync/64 | over the budget | 0.3 CPU |
| record log without a checksum/64, 2 stripes | over the budget | 0.61 |
| trailer/32 | over 1.5 | 0.26 CPU |
| rollback 3004-005 | 0.90 | 0.11 |
| record count/16 | 0.24 | 1.14 |
| total of append_log/64 | 2.8 | over 3 |

| change | its own gain |
| --- | --- |
| eliminating during the search, with at most 100 edges, instead of before it with 1,000 | record logs 0.81 to 0.08, 0.71 to 0.16, and two from over 1 to 0.27, with diagrams then charged less than half as much work |
| bisecting the variable with the most neighbors and residuals, instead of an elimination order | record log/64 over 1.5 to 0.89. Staying on one variable until it is decided is 3 times worse |
| caching the halves of a bisected variable too | 0.73 to 0.41 |
| trimming the values of events whose weights cancel, with a dynamic order | trailer 0.35 to 0.09, checksummed log 0.92 to 0.03 |

## One diagram for a check of all ranks

The roots of `tally_rank_logs` and of the causal contract each span the whole trace, so nothing separates. Their product has only
48,000 and 57,000 edges if the variables of each server are adjacent. In time order, or in the order of first mention, it explodes.
Multiplying the most shared children of a term first, with a memo, took the twelve logs from 1.55 to 0.09, and 24 logs from 0.95 to 0.19.
Multiplying the roots in a balanced tree took the executions of `causal_shared_header` from 0.8, 0.9, 1.5 and twice over 4.6 to 0.6, 0.5,
0.8, 3.0 and 2.7, of which a stored complement per node gave under a tenth. Those two units exceed the usual limit, because failing costs
40 core-seconds each. A step that takes a sixteenth of the budget ends the attempt.

## Units

One unit tries the method that the shape of the terms suggests. Only then do the others run side by side, and only then is the count
split. The total runs beside them, and no longer repeats its first slice. Slices fell from 0.4 to 0.3, and a region's from 1 to 0.6.
A budget of 20 s instead of 32 lost two counts that split well, so it was restored. Instead two unfinished samples now end a count:
none of the five that finished in parts had two, and a hopeless one fell from 25 core-seconds to 9.

Of the 2,400 jobs 4 remain over the budget, and 8 of the 9,000 of seeds 3001 to 3030. Each costs 9 to 26 core-seconds, in a chain of 2.7 to 6 s.

## What failed

- **Branching on bicliques** in the search on elements: totals moved by under 2 times, in both directions.
- **The factor graph for totals**, also with the metadata server first: 5 times faster on one of eight, equal on two, and slower on five.
  The wrong guess was that all order between storage servers passes through the metadata server. Much passes through ranks alone.
- **A variable per large term**, with the weights of an event: one of eleven hard jobs finished, and two others no longer did.
- **Probing 6 to 18 pivots by propagation**: up to 1.8 times faster on conditions over ten servers, and over 3 times slower on a log.
- **Separators for a ring of pages**: no gain. Each window of syncs is a product of 48 matrices, and there are hundreds of windows.
- **Splitting the factor search over units** was not built. Of twelve jobs that took over 1, eight also took over 8.

What remains: page scrubs of 12 to 64 ranks on ten servers, record counts of 24 ranks, record logs whose records span
several servers, journals of 16 pages, and `sw4_station_series`, whose guard names the first bad file of 96.

# Fifth round: large executions

[large-jobs.md](large-jobs.md) has the totals at 1,024 ranks. The corpus here is the 61 executions that did not finish inline, among 160
broken workloads of seeds 3001 to 3024 with at least 6 ranks and no barrier.

- **The factor graph takes 32,768 modules, and an attempt's work is proportional to the modules above 4,096.** A log of 32 ranks with 8,851
  modules (99031-009) was first split on a vertex, and ran over the budget in 56 core-seconds. Each execution now takes 0.9 s of work.
- **Inclusion and exclusion on cubes is removed**, and so is the attempt with `bisectSupport` alone. Neither finished a count of the corpus that the other
  methods did not, so the factor graph has superseded them. The three hardest have the same outcome, in 25 core-seconds instead of 30.
- **Guards that exhaust the work for rewriting are loaded once.** Three ranks that truncate and rewrite a file 48 times give 2.8 million words, which each
  unit took 5 s to load: 270 core-seconds and a path of 54 s, and then lower bounds. One unit now tries the factor graph and the likely method.
  The likely method alone lost the exact count at 32 rewrites. The work for rewriting follows `--tally-budget`; at 48 it would take 8 s, and the count 1 s.
- **Inclusion and exclusion on a wide term failed.** "c and not (no page is lost)" then becomes three counts with a root per page. That finished one
  execution of a scrub of 32 ranks in 1.3 s, but another took over 5 s, and slots of JSON gained nothing.

Two of the corpus stay over the budget: a rollback journal that the factor graph finishes in 2.9 s, and a record log of 48 ranks. A longer
first attempt would add 2 s to every count that only the search on elements finishes.

# Continuations

The number of parts followed the ratio of the two budgets, up to 1,024 whatever the work. A unit now explores for one default budget
and divides only the remainder, and the origins of a small budget share 16 units. 40 origins take 17 units and 1.1 core-seconds.
