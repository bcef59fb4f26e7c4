# Lazy evaluation of checks

Times are core-seconds of single runs on a loaded machine.

## Problem

A check that parses or checksums what it reads needed one run for each mixture of sectors, so only checks written with `io.holds` finished.

checksum-rules.md and check-cost.md describe later changes.

## Design

`sdk/check/internal/lazy` executes a check symbolically and merges the branches after each statement. A prototype that re-executed
regions was not kept. An operation without a lazy form enumerates its operands and calls the stock interpreter's implementation.
A checksum comparison is decided from the known preimages of the stored value (`sdk/checksum`). A stored value without an explanation
is solved exactly or is unexplorable.

## Measurements

| change | workload | before | after |
| --- | --- | --- | --- |
| compaction and unit propagation in each iteration | unsynced text log | 40.7 | 1.5 |
| independent iterations do not inherit earlier failures | record log | 46.7, 25% not counted | 8.9, all counted |
| minimal conditions for appended sectors | logs of 300 to 600 lines | over 60 | 0.3 to 2 |
| reduction of a finding's union | `json-decode` | 42, 0.4% not counted | 0.4, all counted |
| counters merge into one number | nested conditional increments | 237, abandoned | 3 |

Without gain: counting JSON members in the parser alone, and charging solver steps four times, which abandoned large valid checks.

## Differential test

`go test ./sdk/check -run EvaluatorMatches -first-seed N -workloads COUNT` compares both interpreters on every crash of random workloads.
Seeds 2,000,000 to 2,099,999 agree, in 4 minutes on 10 cores: 45,448 workloads have both verdicts, and 112 have abandoned states.
Earlier runs, one of them on the same seeds, found these defects:

- `splitlines(True)`, and an empty JSON array across a sector boundary, gave wrong values.
- Two workloads exhausted the memory, and the checksum of an empty text panicked.
- The CRC of a concatenation at a variable offset never equaled 0, which looked like filler. This could be a false pass, and occurred in
  one workload. Every registry now starts with preimages of 0 and 0xffffffff.

## Nights

Two whole nights (600 jobs) had findings in all 120 broken jobs. Three jobs exceeded the run budget, and pass it after the changes above.
The 115 natural-style jobs of a third, unseen night had the expected verdicts: none exceeded the run budget, and 2 the tally budget.
Seed 101, run only in parts, exceeded the run budget in at least three jobs. Two replicas of several MB with unaligned writes lacked a
SHA-256 preimage, which `addProportionalVersions` now provides. The third is the text log below.

## Open

- A correct text log of 704 lines of 8 KB exceeded the run budget after 57 s, most of it in the solver.
  Doubling `workPerVariant` since then let a log of 1,344 lines of 20 KB finish, in 58 s.
- Hand-written checksums, sums of CRCs, `replace`, `hash` and stepped slices enumerate. `restart(io)` is not lazy.
- The search for structural collisions is bounded, and does not cover re-encoded text.
- Broken record logs, rollback journals, page scrubs and majority votes can exceed the tally budget.

## Twenty unseen nights
Seeds 903 to 922 ran at 5c9426d on about 250 worker cores, most of them during a fault test. Night 918 had no result when the run
ended, seven minutes after it began. In the other 5,700 jobs no verdict contradicted the manifest. 9 exceeded the run budget
(`replica_quorum`, `text_log`, `json_slots`), and one of those, `s914-016`, ended `incomplete` on the unit timeout. 21 broken
workloads exceeded the tally budget (`page_scrub`, `record_log`, `text_log`, `rollback_journal`, `auto_fox`), which is 0.37%.
Four of the nine have passed since, with one execution; the nights were not repeated.
