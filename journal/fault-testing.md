# Fault testing

## Problem
The cluster's own tests run its parts in one process, with synthetic units. Nothing showed that the real programs
keep the promises when they are killed, paused or cut off under a night's load. This check was written from the
promises, independently of the code's authors. docs/testing.md has the method and the figures.

## Options
| question | options | choice |
| --- | --- | --- |
| Checking reads | A general linearizability search (not built), or the service's revisions | Revisions, without trusting them: they must follow real time, and each job must only grow in their order. It is two sorts. |
| Partitions | Network namespaces (need a bridge and filters; not built), a proxy that ends TLS (answers handshakes for a paused node; not built), a TCP proxy | The TCP proxy. All nodes know a peer by one address, so it finds the client through /proc/net/tcp, and only while a filter is in force. |
| Full disk | A loop device (needs root), or a tmpfs in a user namespace | The tmpfs. A remount shrinks it to its use, so it costs no memory. |
| Pace | Faults on a clock, or on events | Events: a fault ends when a new job has finished under it. A slow machine changes the duration and not the verdict. |
| Load | One night, or a cycle | A cycle, so that the last fault meets as much work as the first. |

## Violations
| found by | violation | cause | fix |
| --- | --- | --- | --- |
| `fill-all-disks` for 60 s | A healthy job ended `incomplete`. | Workers' own faults counted toward a unit's limit of 20 losses, and in an outage all workers fail at once. With 5 s of full disks it did not show. | Faults end a job only after 6 hours, and delay the unit. |
| real machines | A leader stalled for 17 s, and a pause lasted 15.6 s. Later the leader was killed (status 137) at 4 GiB. No client saw a wrong answer. | Both stalls began a second after a lagging follower returned. Raft answers each heartbeat response of a probed follower with up to 1 MiB, and each read causes a heartbeat. | The same entries go to a follower once in 200 ms. |
| reading, then a test | A late result could commit the name of a blob that had been collected, and its job could never finish. | A result's blobs are neither live nor repaired until its commit. | The leader makes them durable first, or rejects the result. |
| `pause-two`, by its duration | With two of five coordinators silent, the fault took 53 s. No answer was wrong. | For a blob with both among its three owners, the timeout for the minority never started. | Silent owners are bypassed; the fault takes 6 s. |
| durations of faults | Uploads waited 20 to 38 s for a silent storage node. | An error from another node did not start the timeout for the minority. | Any majority of replies starts it. |

The stall did not reproduce by stopping a follower for 15 s: the leader's peak was 334 MiB before the fix and 332
after. It needs followers that answer slowly. With followers that ran for 40 ms in every 540, the highest peak of
a coordinator was 801 and 938 MiB before, and 250 MiB after. The local test never saw it, because its coordinators
have many cores and no memory limit.

## Assumptions, against the source
go.etcd.io/raft v3.7.0 (doc.go, raft.go, rawnode.go, read_only.go, confchange), bbolt v1.5.0 (README, db.go).

| assumption | result |
| --- | --- |
| Messages leave after the state is saved; entries may be applied before it; a commit index alone needs no sync. | Holds. |
| `ReadIndex` may be retried with the same context, and a former incarnation's acknowledgement confirms no later read. | Holds: the library counts requests and ignores the context. |
| The library limits what it sends to a lagging follower. | **Mismatch**: only per heartbeat response. See above. |
| `ApplyConfChange` may be called outside the log to reset a follower's match index. | Works, since a new member starts at 0, and nothing commits early. The documentation describes the call only for committed entries, so check it at each upgrade. |
| `bbolt.Open` creates a file safely. | **Mismatch**: its README says that a power loss then can corrupt the file. It is now created under another name and renamed. |
| bbolt grows its file with `ftruncate`, and a failed write stops the node without loss. | Holds; `exhaust-log-space` tests the second. |
| A directory that exists is durable. | **Mismatch**: its creator may have died before the parent's `fsync`. The parent is now synced in both cases. |

## Mistakes of the test
- The build that reads without a quorum was expected to break `linearizability`. A stale coordinator can first say
  "no such job", which is `durability`. The test accepts either for that build.
- The progress probe used the trace with the fewest events, which had 96 MB. The test took over 400 s instead of 246.
- `exhaust-log-space` never took effect when garbage collection freed enough for snapshots. It now refills the disk.
- Waiting for another worker to take over a paused worker's unit took 100 s behind a night's queue. Ending the wait
  after 30 s was a mistake: a second reader showed that a build which never requeues a silent worker's units then
  passes, and a full run delivered no late result at all. The wait is mandatory again. The same reader found the
  other three corrections as strict as before.
- The first fairness rule counted every grant before the probe's. It failed twice on jobs that were submitted to the new
  leader, or resumed there, while it held the older units for its documented 2 s. It now counts only jobs that were
  queued before the probe and never interrupted.
- The first upgrade check compared whole findings with the earlier release's. The explicit engine's units had become
  larger, and it chose another witness, the same one as an undisturbed `check` of the new release. The check now compares
  the fields that must be stable.
- A later upgrade run differed in the counts of one job that had exceeded the tally budget. The upgraded job had judged
  every state, and matched both releases' counts under a larger budget. Counts of two releases may now differ by their
  unexplorable states.
- In a full night, `flood` found no room in the queue after other faults, and the first job's target rightly outlived it:
  under an endless load, a developer's small jobs wait behind their larger ones for minutes. The flood now comes first,
  and the retention check waits for a target whose jobs have all expired.
- With one developer for all suspended jobs, fair sharing made the upgrade exceed its 5 minutes. Each workload has its own.

## Resumption, retention and fairness
| question | options | choice |
| --- | --- | --- |
| Fairness | Bound every job's wait (a grant that is lost with a worker is in no log, so the bound needs an excuse for each fault; not built), or arrange a queue | Queue the jobs while no worker runs. The order of the first grants is then exact, and no time is compared. |
| Retention | Trust the reported finishing time, or bound it | The later of that time and the last read that saw the job unfinished. A job whose submission was retried for a whole retention period may exist twice, and is exempt from the checks of order. |
| Pending units in an upgrade | Only those at the moment of the kill, or cancelled jobs too | Both: jobs cancelled after 1, 3, 9, ... commits keep units of each stage. |

Four coordinators with a seeded defect were run once, and each was rejected: a scheduler that always prefers the first
developer (`fairness`), expiry 2 s early (`durability`), a resumption that clears the counts (`monotonicity`), and two
swapped results in a batch (`idempotence`). They are not in `go test`, where forged histories cover these rules.

## Review of the changes since `496d56e`
A reader who wrote none of them read the changes, and repeated the promise check after the last fix. At `ef52dbc`,
`faults local` (26 faults, 3,181 jobs) and its upgrade from `496d56e` (680 jobs) each ran once, with no violation. So did
`--seed 11` at `0ed8c74` (2,644 jobs), and the other runs in docs/testing.md.

| finding | result |
| --- | --- |
| An upgrade run at `0ed8c74` broke `determinism`: the two releases left different states of one job over the tally budget. | The check was wrong there, and `f25e7b3` had already replaced it. |
| That replacement tolerated any unexplorable states. 19 of 21 explicit workloads have them, so 19,999 passed states were accepted for 4,843. | Only the class engine's counts may differ (`b3b7556`). |
| The manual said that a worker of the earlier release leaves a new job `incomplete`. In a run, the job ended in `error`. | The manual is corrected (`ef52dbc`). |
| By reading: a pending total of tally version 1 is one unit without a limit, and can exceed `--unit-timeout`. | Documented (`ef52dbc`). |
| By reading: the early audit ran two sandboxes in one unit, each with the whole memory limit. | Fixed (`619d1e2`). |

The corrected fairness and retention checks are as strict as their promises. The older fault tests kept their limits,
timing and assertions; added faults change the order that a seed gives. The sharded workload now writes 7 MB per call in
sectors of 512 bytes instead of 24 MB in 4,096. It has 4 units, and the three hard counts have 19, 88 and 71.
Outside the upgrade, a run resumes only 1 or 2 jobs, which is thin evidence.

| comparison of `0ed8c74` with `496d56e` | result |
| --- | --- |
| 303 workloads of seed 11 | 301 have equal counts and finding IDs; the other two exceeded the tally budget in `496d56e` |
| 160 random checks that pass results of `read_file` to `holds`, `expect` and `for_each`, under `commit` and `causal` | equal; both engines have equal counts |
| the explicit engine's order of states and its hash ranges, on which pending units depend | equal on 21 traces |

## Other checks
Under a 2 GiB data limit, the fuzzers found nothing in 53,170 binary traces (30 s), 617,309 JSON Lines traces and
1,164,084 witnesses (45 s each). The binary one needs `-fuzzminimizetime 10x`: without it, it ran 4 inputs.

## A budget of the other engine
On real machines at 5c9426d, with two power losses of all coordinators, one of 1,220 jobs differed from its reference: its fix
was not verified. The faults were not the cause. The load gives each explicit job another `--run-budget`, which that engine ignores,
but the tests of fixes use the class engine and had inherited it. They now use the default.

## The test on two cores
At 8474575, `taskset -c 0,1 go test ./test/fault` failed after 15 minutes, while other work at a load average of 70 to 130 shared those
cores. Four scenarios missed the 5-minute recovery bound, and over half of their reads failed. `flood` also broke `fairness`: two
developers got 8 and 6 units before the waiting job's first. The same commit passes on 30 cores. Several
executions and the tests of fixes have raised the cost of the test's `auto_fox` workload from 24 to 150 core-seconds; the workload
and the limits were left unchanged.

Each sandbox started a session of its own, and Linux schedules each session as one group (`sched_autogroup_enabled`). So each target
weighed as much as all coordinators, workers and clients of the test together. In a repetition, the coordinators' threads ran for 8.5 s and
waited for 124 s. Elections followed each other, and each restarted the fair shares (`scheduling.md`), which would explain `flood`.

| two cores of a machine with other load, one run each | failed reads in the first `depose-leader` | hand-over | result |
| --- | --- | --- | --- |
| 36b1068 | 304 of 903 | 12.0 s | stopped after 9 minutes |
| sandboxes in the worker's session, at niceness 10 | 22 of 482 | 2.0 s | 22 minutes; one recovery bound missed, through the first rule of preemption |
| f4d8ca1: the same at niceness 0, with the corrected rule, patches and a cheaper engine | | 2.4 s | passes in 9 minutes |

The niceness was removed because any other load on the machine then slows the units tenfold. The checker now rejects a hand-over of
more than 5 s. `isolate-leader-from-workers`, `replace-all-disks`, `fill-worker-scratch` and `restart-workers` had a cluster of their own with one small
job at a time; they now run among the other faults, under the whole load.

## An upgrade that refuses old clients

New jobs now refuse earlier clients and targets. So the load changes to the new programs when the nodes do, at a moment when no submission is in
progress. The checks of the history are unchanged. With `--count 30 --cores 5 --developers 8` on a loaded machine, the upgrade from 0a65bac had
948 jobs, 34 of them resumed, and no violation. The run from 36b1068 exceeded the 5-minute bound before any node was upgraded: the old
release was still advancing the jobs that are to be suspended. That preparation now precedes the timed fault.

## Review of the changes since `36b1068`

A reader who wrote none of them checked the promises of docs/testing.md. The test had submitted only traces, and had no fault for four
mechanisms. Workers now record every second job, and its result must equal that of the stored trace.

| new fault | what it does |
| --- | --- |
| `kill-targets` | kills all busy and warm targets, and then all sandboxes |
| `hang-builds` | gives up to four developers a target that never answers; a small job must finish before any unit timeout |
| `lose-bases` | replaces and then removes the installed `stripefs`, damages all copies but one of each base, and wipes that node after the repair |
| `replace-all-addresses` | replaces every coordinator under running workers and clients, and then restarts all nodes |

Each run was made once, on a machine with a load average of 10 to 140. None had a violation.

| commit | run | faults | jobs |
| --- | --- | --- | --- |
| `a2b3129` | three coordinators, traces only | 30 | 552 |
| `a2b3129` | the new faults and three others, with two storage nodes | 8 | 179 |
| `be74403` | five coordinators and two storage nodes | 41 | 878 |
| shortly before `be74403` | upgrade from `36b1068`; 54 jobs resumed | 3 | 566 |
| `d31e81a` | upgrade from `0a65bac`; 35 jobs resumed | 3 | 586 |
| `d31e81a` | upgrade from `36b1068`; 41 jobs resumed | 3 | 352 |
| `d31e81a` | three coordinators; **unfinished** | 34 | 800 |

The last run was stopped after 14 minutes, 3 minutes after its last fault. Units were still being committed, 18 jobs were unfinished, and its
witnesses had not been replayed. One small job had waited 9 minutes behind the larger jobs of its developer.

The first upgrade from `36b1068` and the last run omit the two largest `auto_fox` workloads, and the second all three. With all three, that release
had not reached the suspension points after 6 minutes on 5 cores, and the run was stopped before its first fault. Outside an upgrade a run still
resumes few jobs. Beside hanging builds, a small job took 0.8 s with two developers on three slots, and 27 s with about 15 on five. The history
has no check of the documented 5 s for a fair share, or 2 s for a silent worker's units.

| checked by hand | result |
| --- | --- |
| 21 jobs of `36b1068`, cancelled between executions, in shards, in the tally and in fix trials; opened from a snapshot and from the log alone | All finish with the release's counts, and their witnesses replay. **Six list one cause under its old and its new ID**; the changelog now says so. |
| `states`, `continue` and `replay` on reused scripts, after their source had expired, a disk was lost and `stripefs` was removed | unchanged results |
| 29 and 28 example scripts and traces, and 12 witnesses each, of `36b1068` and `0a65bac` | Equal verdicts, and equal counts for the traces. Accepted risks of `36b1068` get their replacements, and its baselines match; those of `0a65bac` need the steps in the changelog. |
| The three Go examples of `36b1068`, rebuilt; its traces of sed, SQLite, git, Zarr, netCDF, HDF5 and MPI | Equal verdicts and counts. A run of git's checker costs twice as much: 1,010 runs instead of 2,239 in 120 core-seconds. |

| changed test | second reading |
| --- | --- |
| The upgrade paused all submissions. | **Weaker**, and undone. A submission in flight must get its one job, or be rejected for its release and have none. |
| Suspending the jobs left the upgrade's 5-minute bound. | As strict: that time belongs to the earlier release, with no fault in force. |
| `upgrade_test.go` no longer compared the counts from an earlier target, submitted a stored trace or verified a stored witness. | **Weaker**, and restored as far as the refusal of earlier targets permits. |
| The two sharded workloads were unedited, but had one shard. | **Weaker**. They have six and two again, and a test compares one with its unsharded form. |
| The contract comparison ignores `space not reclaimed`. | It does so only for a skipped recovery phase and a state without a violation, so it hides no false pass. |
| A trailer after real data is decided for 20 sectors instead of 60. | Required: the rule that decided 60 gave false passes. |

## Review of the changes since `2c58cf3`

A reader who wrote none of them checked the promises. The load of `go test` has no restart and no real data. `faults local --staged` has both,
and seven more faults: repeated crashes, and kills, pauses and a wiped disk during transfers of a 32 MiB trace. A run's summary now counts the
committed and the interrupted executions of each kind. Worker deaths interrupted `record-first`, `selection`, `explore`, `ranks`, `restart`,
`tally` and fix trials.

| found by | violation | fix |
| --- | --- | --- |
| reading, then a test | A stalled sender of a large blob blocked its repair without limit. HTTP/1.1 has no pings, and repair skips a blob that is being received. | A request body fails after 30 s without a byte. |
| reading, then a test | A unit waited for a dead holder of its trace for the whole estimated fetch, 32 s per GiB. | It becomes ready when no holder is available. |
| `wipe-copy-receiver` | The trace of a first execution was not repaired once the selection had replaced it, although clients had its hash. | The job retains both, which stores that execution's real data twice. |

| mistake of the test | correction |
| --- | --- |
| The build with stale reads first broke `resumption`, which stopped the run before the expected violation. | The run continues, and must reach that violation. |
| Three upgrade runs required the earlier release's `files` of an application's finding. The releases select different ones without any fault. | A job lists each file that both releases list, and none that neither does. `98d7790` lacks this for a job that was over the earlier release's budget. |

The machine's load average was 1 to 126. The three histories with different `files` pass the corrected checker. A second reading then
restricted it to nonempty files of application findings, in jobs submitted before the upgrade. Those histories were not checked again.

| commit | run | faults | jobs | result |
| --- | --- | --- | --- | --- |
| before the fixes | `--staged` | 6 of 11 | 457 | the unrepaired trace |
| `bc3443a` | the same | 11 | 156 | no violation |
| shortly before `bc3443a` | upgrade from `0a65bac`; 38 jobs resumed | 3 | 700 | no violation |
| `bc3443a` | upgrade from `36b1068` | 1 of 3 | 197 | `files` |
| `aade2fe` | `--staged`, two storage nodes, with `lose-bases` | 11 | 193 | no violation |
| `d9205d6` | upgrade from `36b1068` | 1 of 3 | 110 | `files`, of both releases in one job |
| `d9205d6` | `go test ./test/fault`, without the defective builds | 46 | 885 | no violation; the test of stale reads failed |
| `98d7790` | the same | 46 | 823 | passes |
| `98d7790` | `--staged`, two storage nodes | 10 | 240 | no violation |
| `98d7790` | upgrade from `36b1068`, twice; 26 and 27 jobs resumed | 3, 3 | 341, 343 | no violation |
| `98d7790` | upgrade from `0a65bac`, twice; 7 jobs resumed | 3, 3 | 266, 266 | `files`; no violation with the corrected checker |

The runs with storage nodes had two more scripts, whose selections have parts. The upgrades omit the hard `auto_fox` workloads, except for the
smallest in the first. From `d9205d6` on they also omit `directory_rotation`, and have two explicit workloads.

`continue` was checked with a script outside the harness. Four jobs with `--run-budget 6` were continued, twice under 84 kills and pauses at `bc3443a`
and once under 37 at `98d7790`. States and findings equalled those of an undisturbed continuation, and counts and IDs those of `check`.

Not covered: power loss, slow links, and traces over 32 MiB. No history shows whether a download was relayed, a copy was queued, a delta lost its base
in transit, or a snapshot held `FixInputs`; the faults only make those likely.
