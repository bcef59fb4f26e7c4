# A restart after a kill of the job alone

## Problem
A job is killed between a `write` and its `fsync`, and the servers keep running. The next job's `restart` reads the complete file, and removes the log that it
was built from. A power loss then loses both. Five public reports have this bug (neondatabase/neon 6989 is one), and it passed: every `restart` began on
recovered, durable files.

## Options
| option | why not |
|---|---|
| append the calls of `restart` to the trace, for each kill, and judge first crashes | one contract graph per kill, and their number is the product of the ranks' calls |
| a variable "only the job was killed" in the existing evaluation | it enters every formula of every correct job |
| a second copy of the graph for what the servers show | twice the nodes, only to cover kills inside a call |
| **a second evaluation on the same graph** | chosen |

A crash of the graph is already a cut with a subset of its changes. The cut becomes the kill, and the subset is what survives the power loss. The first `restart`
reads a view in which the node of each change is the beginning of its call. At the second crash the evaluator switches to the ordinary view, and lays the surviving changes
of `restart` over it. The syncs and ordered changes of `restart` force earlier changes by the rules that they have among themselves; that is one further conjunct of each failure.

- **Bound.** A kill lies between two calls of each rank. A kill inside a call whose part is durable is an ordinary first crash.
- **Early end.** If `restart` cannot both make a change and have read one that is then lost, it does the same after a first crash with those losses. The second half is skipped.
  So `io.syncfs()` at its start also makes the evaluation nearly free.
- **One bug, one finding.** A pair counts only if it passes once the changes from before the kill are written back.

## Confirmation
New servers on the killed image would not do: a stripefs server remembers what it has yet to sync, so `fsync_dir` would skip an attribute and give a false finding.
The scenario repeats the calls before the kill on empty disks, with the recorded placement and one client per rank, and runs `restart` in the same recording.

## What failed
- Confirming each failure beside other findings took up to 35 core-seconds for broken forms of 2 to 3, and gave second findings with the same cause.
  Such failures now only add the rule `restart begins after write-back` to the other finding.
- With the return of a call as the node of its changes, a cut inside a call could keep a change that `restart` had not seen. Those cuts were dropped only afterwards,
  and a correct scan of a log ran out of budget in them.
- Two broken scripts whose pairs exceed their budget no longer ended in four minutes. Their kills took the whole budget again in each group of ranks, and the selection searched
  twice more for each undecided leaf. Such kills now get 1/64 of the budget, or none beside a finding, and the selection takes their leaves as they are.
- Without a proposed edit, the search for a tested fix took 66 core-seconds for a job of 4.
- The differential test found outcomes that the first model lacked. That took the first crash's files as recovery leaves them, cut at their size. Without a recovery, an
  extension exposes what a lost truncate has not cleared, and a sector of `restart` can be cut at a length from before the kill. With both, 600 scripts with 1,868 outcomes that need a kill agree.

## Scripts that had the bug
Two of the nine correct restart forms of the night (`redo_replay`, `snapshot_swap`), `restart_journal.star`, and two of the ten fixed examples (`arcadedb-7769`, `nomt-638`).

## Cost
Core-seconds of `check -j 1` on a loaded machine, with and without the evaluation of kills, for the four slowest jobs with a `restart` of a coordinated night (seed 9101):

| job | without | with |
|---|---|---|
| `snapshot_swap`, broken | 25 | 31 |
| `undo_rollback`, broken | 69 | 75 |
| `download_resume` | 42 | 51 |
| `log_truncation` | 33 | 30 |

That is 10% in all, from one run each. All 150 jobs with a `restart` of that night have their expected verdict, and none has a latent finding.
