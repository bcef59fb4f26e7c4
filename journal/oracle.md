# The contract oracle

## Problem

The oracle decides whether a recovered file system is legal for a cut. The class engine repeats it
once per distinct sequence of results, over a million sectors a night, so it cannot take a snapshot
and compare it with a set of legal ones. It must also be exact under races.

## One rule for bytes, sizes and names

Every recovered value belongs to a *register*: a range of bytes that each write covers whole or not
at all, a bound on a size, or a directory entry. An update is *live* if its call has started and no
durable update happens after it. A value is legal if a live update explains it. That equals "legal in
some order of the racing calls", because a live update can be ordered after all durable ones. The
differential tests check this claim by trying the orders.

A task reads first and asks about the cut afterwards, with only the earliest events that would kill
the candidate. For a sector with the newest data the list is empty, so it costs no branch.

## Choices

| question | options | choice |
| --- | --- | --- |
| Unit of the walk | a task per path; a task per entry, keyed by identity | Identity. A directory that is renamed k times would repeat its subtree k times, and a file's names share one data task |
| Data beyond the size | test the size after each sector read; probe each stripe for one byte at the recovered size | The probe. It has one result on a correct build, and only a positive probe reads sectors |
| Many candidates for one value | test them in sequence; one query per rank | Sequence for up to three, then per rank. Each candidate can be dead in two ways, so a sequence doubles per rank |
| `expect` | inline; a spawned task keyed by the hash of the data | Spawned, so that all branches of a check share one comparison with one failure |
| `read_file` | one bulk read; one query per sector | Per sector. A sector reads as zeros in three ways, and the query merges them |
| Checkpoints | only `Restore`; compare the extent by sector, then `Restore` | Both. `Restore` alone has 2^n results on unsynced data, and the comparison alone would not run the library's reader |
| Restart details in messages | always; only on concrete disks | Only there. An offset in the failure would make one class per sector |

## Wrong guesses

- **A departure that races with the placement.** A file may vanish once a call that can replace its
  name has started, unless it had left that name before. The first version took any rename away
  from the name as "left", even one that raced with the rename back to it. Five of 8,666 longer random
  workloads raised a false alarm. The departure must now follow the placement.
- **The order of name updates needs no closure.** An unlink follows the creation of its file even if it began earlier, and so it follows
  all that precedes that creation. The oracle tested only direct pairs, and passed a stale entry: one workload in about 9,000 showed it
  (seed 7300487, three racing ranks under `strict`).
- **Single bytes may always explain a sector.** Under `causal`, bytes that equal a superseded write passed if later writes spelled them.
- **Oracle phases are independent.** They are not: the walk fills tables that later phases read.
  Where the walk ran out of budget, those phases reported durable names as lost. One workload in
  100,000 showed it, under a run budget of 4. A limit in the walk now ends the program.
- **Single entries and sectors are enough.** Mutants in the client's listings, paths and long reads
  passed, because no task ran that code. `read_path.go` runs it where it has one result.
- **The new-file test is one task.** After a task's own writes its queries cannot be cached, so a
  reused identity multiplied over ten stripes and exceeded the budget. The data has its own task now.
- **Zero bytes are cheap.** A file rewritten with 100 lengths has 100 ranges in one sector, each with
  100 truncates as candidates. Asking once whether one truncate covers the whole zero tail took that
  workload from 17,138 runs and 6.9 s to 2,280 runs and 0.28 s.

## The causal contract

"A call that survives implies those before it" relates all locations, and an exact test searches over
sets of survivors. The first version made two passes: one recorded a lower bound on the
survivors, and the other treated the calls before them as durable. Against the exact search on 1,000
random workloads, with 389,385 crashes that break only this contract:

| survivors inferred from | false alarms | missed |
| --- | --- | --- |
| recovered values | 0 | 14,113 (3.6%) |
| recovered values and synced calls | 0 | 8,837 (2.3%) |

Those misses were wrong passes. They have three shapes:

| shape | example | now |
| --- | --- | --- |
| a value whose earliest explanation a survivor supersedes | a file is absent although a later call shows that its creation survived, so its unlink survived too | a second inference round |
| an object that is gone | only a rename over it or an unlink explains that | the same round records the removal |
| racing explanations | two ranks write the same bytes, each after an unsynced write | unexplorable, unless one rank's earlier calls are durable |

A verification round then requires that each value has a live explanation whose predecessors are all
durable. Those explanations form a set of survivors, so a pass is a proof. Without one, and without a
contradiction, the crash is unexplorable. `TestCausalOracleMatchesSurvivorSearch` with `-workloads 2000`:

| the search finds | crashes | passed | failed | unexplorable |
| --- | --- | --- | --- | --- |
| a violation of only this contract | 730,130 | 0 | 729,864 | 266 |
| no violation | 5,234,202 | 5,233,151 | 0 | 1,051 |

The 40 scripts in `examples/` and `test/mutants/` and 27 generated workloads keep their exit status, and none
reports the new limit. `write_ahead_log.star` fails in 269 of 384 states instead of 237.

The cost is in the class engine, on workloads that fail anyway. With `-j 1 --tally-budget 300` on a loaded
machine, those 27 workloads take 107 s instead of 80 s. Two of the first 30 of the night (seed 1) took more
than 25 s before; `s1-028` now does too, instead of 6 to 8 s, in the projection that drops the cut.

- Three inference rounds left no crash unexplorable on 800 workloads, but exploring `s1-020` took more
  than 12 s instead of 1.3 s: the solver must prove that the last round adds nothing.
- Projecting the limit's guard took `s1-020` from 2 s to more than 75 s. Only failing crashes reach that
  limit, so `explain` now omits it, and the workload takes 8 s.
- The new failures exposed a defect in `explain`: a witness could shrink into a leaf of another cause, and
  the job ended in `error`. That leaf now belongs to the witness's cause too.

The bound depends on every sector of the trace, so testing it per sector is quadratic. Testing it once
per run of sectors took a 195-call workload from 112 s to 27 s. It is still the slow variant.

## Cost

On the first 100 workloads of a generated night (seed 2), exploration took 27 CPU seconds in
process, on a loaded machine. Two workloads that compute checksums of unsynced data took 15.5 s of
that. Building the indexes took at most 0.01 s per trace, except on a 300-level directory tree (0.08 s).
