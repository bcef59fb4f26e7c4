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
The first finding of `mirror-trim-not-repeated` names a failed sync, which starts the same repair as a restart; its expected title now allows that.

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

A workload per miss does not converge: the three sets lost 5 of 20, 2 of 5 and 2 of 5. The suite without faults has 2,200 seeded sequences
beside its enumeration, and the fault stage has none. It can afford them only once executions share their prefixes.
