# Dividing a recording, and halving its cost

## Problem
A recording was one unit: the first execution on server processes, the relaxed graph, and the further executions. It was 40% of a
night from scripts, and the first link of most long critical paths, with up to 22 s. The trial of a fix repeated it. Unless stated
otherwise, figures are core-seconds of single runs on a loaded machine, and a job is named by its night's seed and its number.

## Result
`crashcut record` of the plain night of seed 1201, 36b1068 against 32cb5b1, on 32 idle AMD EPYC cores: three alternating runs.

| | before | after |
| --- | --- | --- |
| core-seconds | 260, 237, 239 | 128, 109, 109 |
| seconds | 14.8, 14.0, 13.9 | 7.2, 5.6, 5.3 |

On a loaded machine, 30 scripts of the plain seed 2702 with `--real-data` took 41 and 39 core-seconds before, and 10 and 10 after.

The roofline of [recording-cost.md](recording-cost.md) is about 20 core-seconds. It omits the first touch of memory, which takes up to 4.5 s per GiB in a new
virtual machine: 256 MiB cost 2.3 s for the script's data and the servers' files alone.

## Where to divide

| option | result |
| --- | --- |
| the selection loads the first execution's trace, and runs beside its exploration (16d322f) | it still waits for the server processes: the paths of 7104-177 and 7104-083 stayed at 11.3 and 11.5 s |
| **the selection records its own copy of the first execution, in process, from the start** | chosen: 5.8 and 6.1 s. The size is unknown beforehand, so the root stops at 10,000 requests and pages, and loses 0.2 to 0.6 s |
| one unit per further execution | not built. Each would touch all data again, which takes longer than the execution, and so would the unit that writes the trace |
| explore the in-process copy, and use the server processes only to verify it | not built: a finding cannot be retracted if the two differ |

The job's trace changes when the selection retains an execution, so units name their own. A digest of the events shows whether both
copies of the first execution are equal; if not, the job ends with an error. Schedules that could not be recorded used to make the last states of the first
execution unexplorable, which is judged by then. They now have an execution without events.

Parts of the relaxed exploration build other formulas than the whole, and dictated other schedules for some random workloads. A job
would then differ from its recorded trace. The record command therefore explores the same parts, one after another. Each part records the first execution
again, so the work budget grows with its size, and the largest jobs are not divided.

A check that falls back to the interpreter on the relaxed graph took over 350 core-seconds there, and 2 on its executions. The
exploration now ends after about 8 s of logical work, or a share of about 24 s beyond its budget in one of at most 64 parts; the job then retains all executions. With 2.5 s for the
whole, a linked list of checksums that is as costly on every execution lost its omission: 83 core-seconds and a path of 31 s. Checksum collisions are
not charged as work, so the limits can take several times as long.

## Each change

| change | job | before | after |
| --- | --- | --- | --- |
| a sync's clauses are substituted into each failing guard, so that the graph's order refutes it | 7102-019, 7102-090, 7101-104: the queries | 24, 24, 8.5 | 1.0, 4.1, 0.2 |
| `json.encode` copies strings without escapes | 2701-023: that function | 2.2 | not in the profile |
| a long literal section is compressed as a stream; the low-memory encoder moved its window for each block | 2701-023: writing the trace | 1.9 | 0.3 |
| one marker event for a call's sectors; guards of comparisons without a run per sector; a passing graph is freed (measured together) | 2702-136: seconds and MiB | 4.4; 937 | 3.8; 497 |
| two writes interleave whichever returns first, so the first execution has that feature; no rebuilding of large in-memory disks; less garbage (measured together) | 7104-177: path | 5.8 | 3.9 |
| the selection's copy replaces the dry run | `loop_append_line`: seconds until refused | 11.0 | 8.7 |
| the recorder takes its hash from the job | 37 scripts: hashing | 0.7 | not measured |

Waiting write requests refer to their data, and servers decode them in place. That was not measured by itself.

## What failed
- One clause per call instead of one per change left two of the three slow queries at 20 and 7 s.
- A single image cannot confirm a kind of change of `restart`: the interpreter and the lazy evaluator give it different keys.
- The retained executions under another contract were recorded again in the root of each execution, and so counted several times. Only the job's root does it now.
- Reusing the buffer of a delivered request would save 1 GiB of allocations for 256 MiB of data. It was not built, because a server may retain its request.

## What is left
- The selection of a job with 256 MiB is one unit of about 3 s, and of up to 6 s if its check parses all data. Its first execution takes about 2.5 s.
- The check runs on both the relaxed graph and the first execution. They run side by side, but share no work.
- Starting 12 server processes takes about 0.1 core-seconds per job. They are pooled only by `crashcut record`.
- `deep_directories` and `checkpoint_2000` take 31 core-seconds each, nearly all in requests.
