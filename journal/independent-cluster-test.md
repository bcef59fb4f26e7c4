# An independent test of the cluster's promises

## Problem

`test/fault` shares its authors and its code with the cluster. Issue 46 asks for a check that shares neither.

## Method

A separate harness, which is not in the repository, used only documented commands. Three developers submitted, edited, repeated,
cancelled, resumed and read batches of three small scripts, added invalid inputs, and removed entries. 72 submits were killed. An operator
listed all jobs every second. Each command was logged with its times, output and exit status. A checker compared that history with
a model of each batch, the three workers' logs, `crashcut check` and `crashcut replay`. It rejected each of five forged histories.

Faults came in a seeded order, with `nodes wait` after each. They hit one of three or two of five coordinators, mostly including the leader.
Each node had a loop-mounted ext4. A power loss stopped all nodes just after an acknowledgement, and shut the file systems down without
flushing their journals. It dropped all 238 unsynced control files, and all ledgers in a control run where `fsync` did nothing.
After a restore, the abandoned majority and its workers kept running, and the new cluster took the other addresses.
Upgrades went to the synthetic release of [rolling-upgrades.md](rolling-upgrades.md). Six runs used 875e485f and two 87aaa2a9,
at a load average of 90 to 265 on 32 cores.

| four runs each | 3 coordinators | 5 coordinators |
| --- | --- | --- |
| acknowledged jobs, requests | 512, 2,893 | 548, 2,923 |
| kills and pauses of coordinators or workers | 24 | 24 |
| each of: empty directory, old directory, `--replace`, online backup and restore, renewal, rotation | 6 | 6 |
| power losses of all nodes, six of them with an old directory | 17 | 17 |
| rolling upgrades without and with further faults | 2, 2 | 3, 1 |
| each of: a minority lost until a new job ends, a restore of stopped directories to the other cluster size | 1 | 1 |

## Results

No promise was violated.

| promise | evidence |
| --- | --- |
| Acknowledged jobs survive, and a backup has those that preceded it | 1,135 listings |
| No committed work is repeated | 8,115 units were committed once, and not granted again |
| Each state is reported once, with the same result | 800 reports equal those of `check` in verdict, states, findings and coverage; the other jobs were replaced, removed or abandoned first |
| Witnesses reproduce | 116 of 116 |
| Counts never fall, findings stay, and a retry makes no second job | 88,259 observations of jobs |
| A manifest is atomic; exit statuses, `cancel` and `resume` are right | 2,948 reports of batches |
| Overload is refused with a retry time | 31 refusals |
| Abandoned and replaced nodes cannot join; revocations stay | 12 restores, 12 replacements, 156 requests with a revoked credential |
| No request fails in an upgrade, a rotation or a renewal | 0 of 375, 543 and 214. The only 8 failures of all runs addressed a cluster that was stopped for a restore |
| An interactive job gets a slot within 1 s | 0.17 to 0.44 s from the start of `submit`, in 8 trials with long units in both slots, at a load of 93 |

The three cluster cases of issue 46 pass. Two workers with only `--credentials` and `--idle-timeout 3s` served a job, exited with 0 and left no files.
A worker with a lifetime of 5 s survived five renewals, and exited 10 s after the last credential had expired.

Not checked: partitions, wrong clocks, full disks, separate storage nodes, large blobs, retention, the bounds of 2 s and 5 s,
42,000 retained jobs, Slurm itself, and a next release with real changes.
