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
| truncated log (b194, a077) | one exploration per two positions at which the scan stops | 54, over 90 | 3 to 4, 13 |
| broken job (b020) | assume that the first crash passes alone | over 25 | 2.3 |
| copy of 1,600 torn sectors (a002) | `Table.RefutesEagerly` | 46, no verdict | 2.9 |
| `io.checkpoint` | the library runs once per sequence of results, on a simulated session | no verdict | 73, no verdict |
| the same | runs that make the same call make it together | 73 | 1.1 |

The log is slow as a whole because each sector after the truncate depends on the validity of all earlier records. Searches that prune
branches then exceed their budget, and the scan parses contents that no crash leaves. With the position fixed, propagation decides them.

## What did not help
- A variable that means "persisted" instead of "lost", or windows that ignore the variables: five jobs stayed within the noise.
- A separate version of a file for the states in which all its changes are durable: 10 to 60% slower. Only encoded texts have one.
- Refuting disjuncts two levels deep: slower than one level.

A model of `io.checkpoint` in Starlark would be lazy in the leftovers too. It was rejected, because a build changes the real library.

## Open
- a254 writes 9,000 sectors per rank in a resumed loop, and takes over 25 s per rank, mostly for proofs about the progress file.
- A restart that truncates several logs of one rank is not divided by cases, because they would multiply.
- The cases of one rank run in one unit.
