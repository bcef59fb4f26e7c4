# Accepted risks as ordering assumptions

## Problem
An entry named a finding by hashes of its code site, its workload and its damage. Each hash either missed a difference, and
accepted another bug, or saw a needless one, and revoked the entry. Six known issues were of these two kinds. `known` had the same cause.

## Options
| option | result |
|---|---|
| Match the printed fields | Not built. The loss of a time stamp and of the model state have equal ones. |
| Add the rules' edges to the graph, and run the job again | Not built. `wait` and `report` apply a file to finished jobs, and a suite has thousands of graphs. An edge from a late write to an early marker also removes every other bug in that window. |
| The client solves the stored classes under the rules | Not built. It needs the trace and the guards of each execution, which a suite does not keep. |
| The job proves a sufficient set of edges per finding, and the client tests implication | Chosen. The report stays independent of the file, and a baseline is just another set of rules. |

## Method
For each failing class, the solver gives a crash, the shrinker gives its missing edge, and that edge is copied to the other literals
of the same two source lines. This repeats until the class is unsatisfiable. Each class gets its own edges, and so do the classes
behind a skipped `fail`. A rule is qualified by offset, ordinal or server only where similar calls need no edge.

The test is sufficient, not necessary: handwritten rules that exclude the failures by other edges do not accept them.

## All schedules
At first the proof covered only recorded executions. The selection retains one execution per cause, which is a pair of lines, while a rule names
paths and offsets. So a rule for offset 4096 also accepted the loss of offset 0 in another schedule.

| option | result |
|---|---|
| Make the rules the causes, and retain an execution for each remainder | Not built. A race among 64 ranks would retain up to 64 executions. |
| Restart real servers for each remaining pair of crashes | Built first. Each restart added one rank, so 16 ranks gave 60 rules and then `none`. |
| Add the rules' edges to each contract graph, and continue the search for edges there | Chosen for one crash. |
| Copy a rule of `restart` to the calls that differ only in numbers, and restart servers only for what remains | Chosen for pairs. With small files, the 16 ranks need 6 rules. |

The added rules come from the contract graph, so one can concern a loss that no placement has. That asks for more, never for less.

- `A atomic with B` was read as the nearest `A` of the whole pattern. A pattern implies each expansion, so it is the nearest of each path.
- The loss of a sector's tail needs no persisted node, which gave the rule `start atomic with write`. It now counts as an effect of the truncate.
- 16 ranks that each replay 2 MB in `restart` exceeded the solver's budget, and got `none`.

## A cause inside the interval of another
`start atomic with create /log` removes every crash before the log, also those in which the check would fail for a listing that
precedes it. So the rule that was accepted for a script also accepted a version with that second mistake.

| option | result |
|---|---|
| Keep the leaves of different files apart, in the explanation and in the confirmation | Built and removed. The lazy evaluator gives `a or b` one leaf, which the order reduces to "no log". It also changed the findings or witnesses of 5 of 109 scripts. |
| Run the check on a state that no crash has: the log without the calls before it | Not built. It reports a finding for every correct commit marker, see below. |
| Make the assumptions transitively closed: name each change that the graph forces inside the interval | Chosen. It adds no edge that the rule did not imply. 17 of 109 scripts get further rules, and none another finding. |

The inner cause cannot be a finding. `not exists(marker) or not holds(data)` has the shape of that check, and fails in the same crashes as
`not exists(marker)`. The data is a second mistake if the fix creates the marker in the setup, and none if the fix lets the check accept
a missing marker. No crash tells the two apart, so no witness can show it. It becomes a finding once a fix makes it one.

## Rules of `restart` from the formula
Restarting servers for each remaining pair gave `none` where only the contract has the pair, such as a lost `truncate` in `download_resume`.
A remaining pair now gives its rule itself: the first call that is incomplete, and the last that has an effect. No server runs for the proof.
The rules of a mistake that `run` and `restart` share had an ID that no finding has, and now go to the finding of `run`.

## Large findings
Of 68 findings in the failing jobs of `--coordinated --seed 4801`, three had `none`. One was the above.

| job | cause | change |
|---|---|---|
| 16 ranks in one shared file | The order drops the `create` from most classes, so each of 33 counterexamples gave an edge of its own. | An atomicity takes its triggers from all classes: 1 counterexample. For `before`, the same gave worse rules. |
| 60 MB of JSON with CRCs | Six classes used up the budget. | The budget grows with the graph. |

Replacing each forced literal by "it or its trigger", as the confirmation does, made the proofs of that JSON job slower: 9.3 against 6.4 core-seconds. It is now the second attempt, after ten million steps: one proof of `s7104-064-page_scrub` then succeeds,
and its job needs 2.5 core-seconds for all, where 8.9 had ended with `none`.

## Test
`TestAssumptionsAndLatentFindingsAgreeWithEnumeration` applies the rules to the enumerated states of real executions in random placements. With
`-cases 400` they exclude all 1,330,806 failing states, and the 22 latent findings agree with the enumerated bare contract. Its first model of a
write lacked the size that another rank's write had set, and so rejected 2 of the 400.

## What failed
- Edges alone accepted a `restart` that destroys another file after the same crash. Such rules now name the damaged files.
- Edges alone made the two builds that skip the sync of small and of large writes equal. Disk writes now have their length.
- Offsets revoke the rule for a log whose lines vary in length, so a traced program's sequential writes are `at end`.

## `fixed`
Comparing the code without its sync statements missed the fix `save(io, sync = True)`. Comparing the calls of the first execution
cannot see a sync in `restart`. Either now suffices.

## Cost
On the 33 failing scripts of earlier wrong answers, 31 got rules for all findings or had none. One fails without a crash. In the other, 16 ranks
rewrite 96 files that one assertion reads in turn: its search reached 5,763 edges, so each finding now has a budget of about a second.
