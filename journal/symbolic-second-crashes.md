# Second crashes are variables

## Problem
The second crashes of a script's `restart` were searched after representative first crashes, with one recording per representative and
placement. That was incomplete: a bug that needs eleven particular losses, or two of 16 directories on one server, passed. It was also
slow: one correct job with four ranks took 84% of the 23,000 core-seconds of the generated night 51703.

## Decision
Evaluate `restart`, a crash, `restart` and `check` once, with the second crash as variables (`internal/contract/secondcrash`). The variables
are nodes of two more servers, so the solver needs no new kind of term. Real servers only reproduce failures and audit.

The same evaluation runs on a contract graph and on a recorded execution. Both take about the same time, and the second yields a real
first crash, so no crash has to be translated between graphs. The second crash of a witness is not translated either: the class engine
explores the recorded restart, which also gives the finding its cause and its ID as before.

## Soundness
`TestSecondCrashesIncludeEveryRealOutcome` compares the files after pairs of crashes on whole images with the symbolic ones, under all models.
The 5,000 scripts of the seeds 440000 to 444999, with `-pair-limit 5000`, have 5,309,458 pairs of images and 55,452 outcomes, and none is missed. Another
1,008 scripts exceeded that limit and were generated again. The first attempt never ended: the start-up of ten idle storage servers alone
has 3^10 states. Their unsynced changes are now all lost or all kept, and everything else is enumerated.

- A sector that holds the snapshot after some write is not enough. The prototype missed 35 of 1,250 outcomes with unaligned data, because
  the length of a chunk persists independently of its sectors. Each offset at which the stored data can end now has a variable.
- "`fsync` of a new file forces its name" was a wrong guess, which 2 of about 1,700 scripts showed. stripefs skips the sync of an
  unchanged inode, so only a change of the size forces the name.

## Hard shapes
Core-seconds of the evaluation of pairs, single runs on a loaded machine. Job numbers are those of the nights 51703 (a) and 9632 (b).

| shape | change | before | after |
|---|---|---|---|
| `json.encode` or `join` of a listing (a032) | the text remembers what it encodes, and builds its bytes on demand | no verdict | 0.2 |
| resumed loop (b021) | a choice of ranges with one end is one list, so each write is made once | over 10 | 4.3 |
| truncated log (b194, a077) | one exploration per two positions at which the scan stops, now one per position | 54, over 90 | 3 to 4, 13 |
| broken job (b020) | assume that the first crash passes alone | over 25 | 2.3 |
| copy of 1,600 torn sectors (a002) | `Table.RefutesEagerly` | 46, no verdict | 2.9 |
| `io.checkpoint` | the library runs once per sequence of results, on a simulated session | no verdict | 73, no verdict |
| the same | runs that make the same call make it together | 73 | 1.1 |

The log is slow as a whole because each sector after the truncate depends on the validity of all earlier records. Searches that prune
branches then exceed their budget, and the scan parses contents that no crash leaves. With the position fixed, propagation decides them.

## Single jobs of hundreds of core-seconds
Jobs of the coordinated nights 88101 (c) and 71302 (d) follow. Single runs, each directly before and after its change.

| job | cause | change | before | after |
|---|---|---|---|---|
| c006, c042, whole jobs | the recovery guarded its writes with the passing first crashes, so each sector had that formula and was minimized | a write's guard omits what all later tasks assume | 183, 531 | 14, 18 |
| a254, one rank | each offset after the second crash needed a proof about the progress file | cases by the position of any truncate, write or resumed loop | 24 | 4.4 |
| the same | each case read all sectors | queries assume the window of the case | 4.4 | 3.2 |
| d052, one group of ranks | each search satisfied the condition of all 64 ranks | assume only the conjuncts of the group | 12.5 | 0.5 |
| a016, whole job | the search for masked failures had too small a budget to compute one preimage of 8 MB, and then enumerated | a sampled state has a budget that grows with the input | 218 | 72 |
| 48 ranks that extend one file, first crashes | a decision diagram per sector, of the size | none for a sector with two contents | 0.53 | 0.19 |

c158 was `UNKNOWN`. Its torn length exceeded 31 bits, which the interpreter rejected as a slice bound, and real servers reproduced that
error. The language clamps such a bound, so both evaluators now do.

## Ordinary restarts
Of 14 new scripts, 9 had no verdict within 15 s. Thirteen are in `test/mutants/testdata/restarts/ordinary`, and take 0.6 to 3 core-seconds each.

- Six built a tuple, a set, bytes or a text from a listing. One representation now serves every such text: segments with
  conditions. `split` asks the solver whether a field can span two segments, instead of remembering the operands of a `join`.
- Always preferring that representation was wrong. The `repr` of a list with 32 possible values but hundreds of entries took 270 s
  when its bytes were read. Formats, and joins in `check`, therefore enumerate first.
- A log that is truncated to 0 may keep its first sector and lose its second under the contract, but not within one stripe unit
  of stripefs. That is the guarantee `OrdersTruncate`. With a stripe size of 4,096 the same script has a real finding.
- The fourteenth writes the SHA-256 of its listing. That needs symbolic bytes of a digest, and is open.

## What did not help
- An abstraction of the failure that replaces each sector by its sync, to prove all sectors of a write at once: 25 s instead of 21
  for the restarts of two nights.
- Thresholds of a truncated size without simplification, so that they share terms with the loop: slower on a254.
- A variable that means "persisted" instead of "lost", or windows that ignore the variables: five jobs stayed within the noise.
- A separate version of a file for the states in which all its changes are durable: 10 to 60% slower. Only encoded texts have one.
- Refuting disjuncts two levels deep: slower than one level.

A model of `io.checkpoint` in Starlark would be lazy in the leftovers too. It was rejected, because a build changes the real library.

## Open
- A restart that truncates several logs of one rank is not divided by cases, because they would multiply.
- The cases of one rank run in one unit, and on a recorded execution each repeats the recovery.
- A truncate reads every sector of its file.
