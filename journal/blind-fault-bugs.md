# Bugs written without sight of the fault search

## Problem

The 24 bugs of `test/mutants/faults.go` were written together with the fault search, so they say little about other bugs. A model
that had read only stripefs, the checkpoint library, the manual and the existing seeded bugs wrote twenty more and five correct designs
(`ListFaultBuilds` in `test/designs`). Each bug's expected title was committed before its first run. All labels are model-labelled.

## Method

A whole quick suite took 2,400 core-seconds on a loaded machine, of which its workloads with faults took 250. Four designs ran the whole suite;
`checkpoint-rewrite` first ran as the bugs did.
The bugs ran only the workloads with faults, in a build whose root unit keeps one range of the others. Those have no failed call and
do not run the restart protocol, so they cannot reach the five false passes. `go test ./test/designs -quick-suite -timeout 0` runs everything whole.

## First result: 15 of 20

No design had a finding or an unexplorable state. The 15 findings named the seeded fault. One differed in wording: `redo-log-committed-early`
was expected as "recovery ...", and is "task returned an error if a metadata server restarts".

| false pass | confirmed by | the search lacked |
|---|---|---|
| `boot-record-unsynced` | server processes: `fsync` acknowledges a lost chunk | the loss of what a server writes at its start, which counted as setup |
| `chained-mirror.mirror-sync-error-ignored` | server processes: the mirror lacks synced data | a lost server after another fault. Recovery had repaired the mirror before the copies were compared |
| `chained-mirror.mirror-trim-not-repeated` | server processes: the mirror shows truncated data | the same |
| `write-verifier-unchecked` | `stripefs/restart_race_test.go` | a rank that pauses after the restart. A fitting workload passed on 8 seeds |
| `late-activation-trims` | the same | the same |

Each needs a second condition beside its fault. `internal/recorder/variants.go` adds those conditions, and all five are now found.
The two workloads that find the races were written for them, so the score after the fix is not an independent one.
The first finding of `mirror-trim-not-repeated` names a failed sync, which starts the same repair as a restart. On its own workload, the test requires a finding that names the restart.

## Later bugs

Six more were therefore tried (`laterFaultBugs`), by the same model, now with knowledge of the search.

| bug | result |
|---|---|
| `retire-not-idempotent`, `superseded-backup-accepted` | found |
| `sync-retried-after-error` | excluded by a documented limit of the first search; found since failed syncs drop their pages |
| `size-lock-not-restored`, `name-locks-not-restored` | passed. No workload with faults had a write that races with a truncate, or two moves of one file |
| `SyncRange` drops the error of the size's sync | not run or kept, because it is out of reach: only traced programs make a synchronous write, and no script can |

The search found both lock bugs on the first script with the race, so the choice of workloads is now the weaker part. The quick suite has
gained those two scripts. It cannot afford every pair of racing calls with every fault: 9 of the 1,890 pairs took 6 to 17 core-seconds each.
The full suite has them all. Only those 9 have been run.

## A second independent set

Of five bugs by another run of the model that had not read the search, the quick suite found three. It missed `lost-write-tail-dropped` and
`rmdir-retry-skips-sync`, again for lack of a workload: the search found each on the first script with those calls. `overlapping-writes` and
`move-out-and-remove` now cover both families, for about 10 core-seconds.

A workload per miss does not converge: the three sets lost 5 of 20, 2 of 5 and 2 of 5.

## Samples of faults on generated workloads

Six of the nine misses have one shape. The fault acts on what one call has left in memory (an unsynced write, a trim, a move, a lock), and only a later or a concurrent
call on the same object shows it. The suite now generates such calls: sequences, races of two ranks, removals and checkpoints.

| option | result |
|---|---|
| every fault of every pair of calls | about 10 core-seconds per race, and 1,890 races. Only the full suite does that |
| 16 random faults of each of 1,800 workloads | 550 core-seconds. It missed `rmdir-retry-skips-sync` |
| **8 faults of each, mostly in code that the unit's earlier workloads have not reached; smaller setups** | 2,600 workloads in 285 core-seconds, and all six are found without their scripts |
| a first stage that plans the faults from all baselines | not built. It needs a join and a blob per unit for the same preference |
| a second fault in one execution | not built. It is outside the promise, so a correct design may fail: stripefs refuses to serve once both metadata servers have restarted |

| bug, without its script | workloads that find it |
|---|---|
| `write-verifier-unchecked`, `size-lock-not-restored` | 3 of the first 158 and 174 data races; with other seeds, 0 and 1 of 200 |
| `late-activation-trims`, `name-locks-not-restored` | 2 of 400 races each |
| `lost-write-tail-dropped` | 2 of 1,000 sequences |
| `rmdir-retry-skips-sync` | 1 of 800 sequences, and none of 236 removals |

With so few hits, another seed would miss one of the six, and their scripts cost 25 core-seconds together. So the scripts stay. What became redundant is
their second run on the default model (65 core-seconds), and the second step of the checkpoint script with two ranks (25).

The first run of the samples found two losses in stripefs itself, which every fault of all 116 earlier workloads had passed: see
[bugs/faults-new-directory-forgotten.md](bugs/faults-new-directory-forgotten.md) and [bugs/faults-failed-sync-in-a-trim.md](bugs/faults-failed-sync-in-a-trim.md).

The other three misses were code that no execution reached. A reading of stripefs for more of that found three kinds, each now with a seeded bug:

| unreached | change |
|---|---|
| the last iteration of a retry loop | the retries of a failed disk call fail too, in a variant |
| the error paths of a server's first activation | a script without `setup` makes its first request in `run` |
| the error paths of `Restore` | a job of one rank begins with two, whose results must agree |

A read of a lost write was tried as a fourth, and removed: the contract covers only synced data.

## A third independent set: 15 of 20

Another run of the model read stripefs, the checkpoint library, `docs/stripefs.md` and the correct form of `chained-mirror`, but neither the search nor any seeded bug.
It wrote 20 bugs and 5 correct designs, and each bug's scenario before the first run. The target was 19 of 20.

All runs used 89317b97 and `check --suite quick --fail-fast`. The *fault stage* is a build whose root unit keeps one range of the workloads without faults,
and the *other stages* are a build that keeps all other ranges.

| builds | ran | result |
|---|---|---|
| 15 bugs | the fault stage, 4 to 145 core-seconds each | a finding that names the seeded fault. Six of them nearly repeat an earlier seeded bug |
| 5 bugs | the fault stage, and then the other stages | passed |
| design: a failed read or sync of an inode is repeated once | the whole suite, 1,870 core-seconds | passed |
| designs: `Save` removes its files after a failed data stage; `Save` repeats a failed `fsync_dir` or manifest write; a restarted server syncs its repeated trims; mirrors change before primaries | the fault stage | passed |

No miss is harmless: for each, a Go test of the scenario on in-memory servers failed with the bug and passed without it. That of the flush showed
only the successful `fsync`, because its disk drops no pages.

| miss | scenario | cause of the miss | now |
|---|---|---|---|
| `flush-error-ignored` | the periodic flush gets `EIO`, and a later `fsync` succeeds | recordings had no periodic flush | found by `sync-after-flush` |
| `move-lock-without-holder` | a rank is killed in a move of a directory, and the move of another one times out | a survivor's `ETIMEDOUT` is no finding, and the next job's listing completed the move before it needed the lock. A script with the scenario passed too | found, because the next job first moves a new directory |
| `chained-mirror.failover-at-first-offset` | an unaligned read of two stripes fails over, and returns other bytes | the oracle reads one sector at a time without each server | found by `copy-what-was-read`, as a failed `check` after a read error |
| `expired-write-not-discarded` | a rank is killed between its data and its size. Another sees the old size, writes beyond it, and reads the killed rank's bytes in the hole | the contract lets a failed write take effect, and ignores the size that was seen. A script with the scenario passes too | found by `hole-after-a-write`, whose `check` requires zeros once a failed barrier and the size have shown that the write is lost |
| `chained-mirror.range-sync-not-mirrored` | `SyncRange`, a power loss, and the loss of the primary | no script can make a synchronous write | found by the scenario `sync-range-lost-server` |

The four extensions were written for their misses, so 19 of 20 is not an independent score. The five designs ran before them.
