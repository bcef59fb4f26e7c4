# The explicit engine

## Problem
The engine must judge each state once, in deterministic units of a second or two, with few duplicate replays. The tree of
units has no join, so there is no shuffle by image hash, and the number of states past the budget must be known in the root.

All times are processor times on a shared 32-core machine at a load of 50 to 130. `good30` has five ranks that each write 8 KiB,
sync, rename and sync the directory (30 calls, 4.9 × 10^8 states). `good24` and `good18` have four and three ranks.
`bad30` has six ranks without the `fsync`.

## Splitting by the hash of one server's image
Splitting on a micro-operation puts equal images in both halves whenever the image does not show that operation. An image is
a tuple of per-server images, and one server has few local states. So a region is a range of hashes per server, and
equal images never leave one unit. A server with more than 8,192 local states is split on a name or size operation first.

| trace | states | images | units | duplicates with the table off |
| --- | --- | --- | --- | --- |
| `good18` | 395,209 | 37,889 | 32 | 0 |
| `good24` | 14,225,475 | 632,883 | 1,088 | 0 |
| `sqlite OFF` (one server, 2,048 local states) | 69,600 | 13,552 | 218 | 8.8% (0.7% with the table) |

A split bisects only the parts that are still large, so a heavy subtree gets most of the children. On `good24` the longest
unit took 1.9 s, the longest path through the tree 2.6 s, and splitting 6% of the time.

A test found a wrong guess here: a large part with a single image was bisected on operations, which replayed that image in
several units. Such a part is now final.

## The sample past the budget
A state is determined by its latest micro-operation (the top) and the minimal ones before it that it lacks (the holes). Strata by
top and number of holes are disjoint and can be counted with bit sets, so the root knows the exact size of the sample.
- Strictly fewest losses first would spend the whole budget of a large trace on states that lose nothing. Those get at most half.
- Units in the order of their tops reported a plain missing `fsync` late. The first unit now spans the whole trace.
- Planning was linear in the budget, and took over 70 s for 10^9. It now has a logical limit, and took at most 4.3 s.
- The default sample is a tenth of the default for judging everything. With equal defaults, the Git example took minutes and still left 99% unexplorable.

The first estimate of an image's cost was five times too low for large traces, whose units took up to 13 s. Measured per image:
0.75 ms (1 MiB), 10 ms (5 MiB, 167 calls), 21 ms (15 MiB, 334 calls) and 70 ms (39 MiB, 1,512 calls).

## Duplicates in a sample
Strata cannot be grouped by image, so a sample depends on the shared table. These figures come from 500 simulated workers in one
process, with the real units, a judge that sleeps 5 ms per image, and a round trip of 20 ms (both ten times the real values).

| `good30`, 3,000,000 states | duplicate replays |
| --- | --- |
| table off | 50% |
| table on, batches of 128 in random order | 6.4% |
| also a claim per image; claimed images are deferred to the end of the unit | 1.3% |
| also a look-up ahead of the judge: two batches of 256 | 8.8% |
| one batch of 256 | 6.6% |
| one batch of 128 | 2.3% |
| one batch of 128, and up to four passes over deferred images (chosen) | 1.7% |

`bad30` went from 5.4% to 1.4%. Looking ahead costs duplicates, because a claim then stays open for longer. It is there because on
32 real one-core workers a look-up took about 80 ms, and the table made a run slower (25 s against 14 s) although it cut duplicates from 18.7% to 0.7%.

`shared-table.md` describes the design that replaced this one.

## Attributing states to findings
Shrinking takes dozens of images, so only the first state of a kind is shrunk. Its cause becomes a pattern (damage, trigger,
lost call) that covers other states with no replay. Patterns are local to a unit, which keeps results independent of timing.
The shrinker moves the crash point in 32 steps before it bisects, because a plain binary search can skip a passing
interval and arrive at another cause. A state's verdict and first cut do not depend on the order of an outcome's rejections,
since that order depends on which target process computed it.

On the 60 one-rank forms of the night generator, the two engines gave equal counts on all 49 that the explicit engine finished. They gave
equal findings on 30 of the 36 broken ones; on the other six, the explicit engine reported the same findings and one or two more.

## Speed
The goal is 5,000 distinct images per core-second on 30 calls. The first two rounds did not meet it.

| change | trace | before | after |
| --- | --- | --- | --- |
| one processor and less frequent garbage collection | `good18` | 1,321 | 2,197 |
| one run of the oracle per recovered image, and no texts in outcomes (measured together) | `good30` | 1,055 | 2,311 |
| | `bad30` | 1,053 | 1,909 |

The next changes were measured with `bench/images/run.sh` (`synced.star` is `good30`, `unsynced.star` is `bad30`) on an idle machine:
medians of three alternating runs of a commit and its parent. Each row ran on a new machine, so compare only within a row.

| change | `good30` | `bad30` |
| --- | --- | --- |
| one explorer for all images; pending tasks in a sorted slice; no path tree for an unconditional spawn | 3,071 to 3,555 | 2,430 to 3,041 |
| outcomes in the shared table's encoding instead of gob, with equal rejections decoded once | 2,935 to 3,435 | 2,460 to 2,725 |
| paths validated in one pass; a local client creates servers on demand; cuts listed once per guard | 3,543 to 3,820 (ranges overlap) | 2,693 to 3,213 (ranges overlap) |
| all three, with the other commits in between | 2,875 to 3,738 | 2,396 to 3,115 |

A wrong guess: a `heapFloor` of 8 or 2 MiB instead of 32, to keep new objects in the processor's cache, was no faster
(6.0 to 6.2 s and 6.6 to 6.8 s against 5.5 to 6.0 s, for 14,600 images on the loaded machine).

### Third round
I had concluded that the profile was flat, and that only reusing single tasks between images was left. That was wrong:
almost half of the time was outside the loop that judges, and the loop allocated 62 KB in 1,015 objects per image.

An image of `bad30` takes 122 runs of tasks and queries, and 111 disk calls that move 32 KB. At an assumed 100 ns per run
and per call, 10 GB/s to copy and compare, and the 20 µs that the script's interpreter takes, the roofline is about 50 µs.
The loop alone now takes 75 µs on a quiet core, and up to 170 µs when other machines load the host.

Each ratio is the median of five runs of a commit and its parent at the same time on the loaded machine, in processor time for `bad30`.

| change | time against its parent (range) |
| --- | --- |
| equal outcomes are decoded, checked and encoded once; rejections become bit masks; one table request per batch; twice the images per unit | 0.81 (0.78 to 0.84) |
| a cache of each server's digest, keyed by its persisted nodes | 0.97 (0.94 to 0.99) |
| units sized by sectors instead of by the trace | 0.96 (0.93 to 1.01) |
| a local client and its servers stay on the stack | 0.90 (0.88 to 0.91) |
| inodes of an in-memory disk in a slice, and a linear search of short directories | 0.97 (0.96 to 1.00) |
| pooled Starlark threads; each update's text is formatted once | 0.96 (0.93 to 0.98) |
| paths, leaves and single-path writes reuse their storage; equal leaves share one outcome | 0.86 (0.84 to 0.87) |
| `errors.AsType` instead of `errors.Is` | 0.99 (0.98 to 1.01), which is no gain |
| a lower estimate of an image's cost, and so larger units | 0.92 (0.88 to 0.96) |
| images are rebuilt in place; digests of repaired servers are cached | 0.96 (0.92 to 1.04; seven runs) |

On an idle machine, three alternating runs of `496d56e` and `bece789` (which includes the class engine's changes to the
oracle) gave 3,380 (2,921 to 3,585) and 7,222 (6,022 to 7,492) for `bad30`, and 4,215 (4,009 to 4,256) and 9,200 (8,015 to
9,272) for `good30`. The worst run of any late commit was 4,652, on a contended host.

The workloads of night 977 with 26 to 34 calls were measured once earlier, and three were profiled, but nothing was
tuned for them. They write 7 to 70 times as much data, and half miss the goal. All twelve ran at once, with 20,000 states each.

| workload | MB | before (one run) | after (median of three) |
| --- | --- | --- | --- |
| 114 `veloc` | 0.3 | 4,525 | 8,444 |
| 060 `minio` | 0.8 | 4,146 | 6,938 |
| 212 `library_shared_file` | 1.2 | 3,645 | 6,795 |
| 061 `orbax` | 0.8 | 2,688 | 5,932 |
| 037 `directory_rotation` | 0.7 | 2,789 | 5,336 |
| 016 `library_file_per_rank` | 2.2 | 2,851 | 5,319 |
| 078 `write_ahead_log` | 0.9 | 2,076 | 3,813 |
| 098 `archive_copy` | 0.8 | 1,962 | 3,773 |
| 110 `strided` | 2.5 | 1,065 | 2,568 |
| 152 `juicefs` | 3.5 | 734 | 1,419 |
| 007 `preallocation` | 0.8 | 679 | 1,383 |
| 077 `auto_fox` | 2.4 | 647 | 1,265 |

In the three slowest, the contract's task per sector has 50 to 62% of the target's time. Judging a run of equal sectors
in one task would remove most of that, but needs a second form of the oracle.

Not kept: profile-guided optimization gained 4%, for a binary file in the repository and slower builds. Returning a failure by
value needs `task.ConvertError` to be inlined, and it exceeds the compiler's budget. With 22 states per image (`good24`), BLAKE3
over the servers' digests was 44% of the time outside the target; a cache keyed by XXH3 made it 11%.

## Skew
`bench/skew/skewed.star` has 32 steps that each overwrite a file and sync it, so the lattice is a chain of 32 subtrees. One
has 2,097,151 states and 623 core-seconds, and each other one 16,383 and 4.7. The first five rows used half as many states.
The figure is time × 32 / work, from one run each on an idle machine; *pinned* gives each worker one core.

| change | `check` | cluster | pinned |
| --- | --- | --- | --- |
| the start | 1.62 | 1.98 | 1.68 |
| enumeration with bit sets; units sized by sectors (5,147 units became 998) | 1.25 | 1.30 | 1.28 |
| enumeration within the undecided words; faster replays (a contended host) | 1.33 | 1.41 | 1.49 |
| the same on another host | 1.15 | 1.30 | 1.40 |
| one table request for an exclusive region | | 1.20 | 1.24 |
| larger units, a session per node, and twice the states | 1.08 | 1.13 | 1.10 |
| final | 1.09 | 1.15, 1.16, 1.17 | 1.12 |

- The root weighs 126 halves by enumerating up to 16,384 states of each, while all other workers wait. Asking a
  `persistence.Class` about every node made that slow. With bit sets it took 1.1 s, and within the undecided words 0.14 s. The order
  of states is unchanged (compared with `496d56e` on 60 random graphs), so stored units keep their meaning.
- The old estimate of an image's cost followed the size of the trace, and was ten times too high for an overwritten file, relative to
  other traces. On 44 traces the cost follows the distinct sectors: 2 to 4 µs each under load. State budgets still use the old formula.
- Faster replays made the ratio worse, because the table and the start of a sandbox are not all counted as work.
- On 32 real one-core workers the half-size job gave 1.32 before the larger units, and the full one 1.26 after them, before an
  exclusive region stopped waiting for its look-up. `docs/performance.md` has the current figure.
- The skew is in the number of states. Unit sizes are logical, so images that cost 100 times their estimate would not be divided further.

## A false finding
Larger units exposed an old bug: the process that had judged the images also confirmed the witness, so a target with hidden state
could confirm its own failure. The two mutants that show it had been rejected only by a chance disagreement, and now escaped in about one
run of ten. Each witness now gets a new process.
