# Second crashes of a script's restart, and masked findings

## Problem

At 36b1068 `examples/restart_journal.star` passed without its restart's `fsync`, at 4 KiB and at 32 MiB. Candidates were merged by
state, which dropped their marks. They covered two occurrences of a call site, and a budget or any other finding ended the search
with a coverage line.

## Options

| option | result |
| --- | --- |
| Run `restart` on a whole image after every call | Not built. 2,000 calls with 3 kinds of loss at 5 ms are 30 s for a job of median size. |
| The earliest and the latest member of each class of `restart` | Wrong. In the earliest the update is not yet promised, and in the latest the replayed data is durable already. The bug shows only in between. |
| Members of each class at the first and last call of each line of `run`, with three kinds of loss | Chosen. The solver decides membership without an image, and members with equal recovered images and marks run once. |

The test enumerates all pairs of crashes of random scripts, by recording each restart as a script of its own. On 700 scripts, of
which 105 have a failing pair, the search agreed on all: without its exhaustive stage when the check forbids every outcome that only two
crashes give, and with it when the check forbids one such outcome.

Torn data is the third kind of loss because a restart that removes a marker before an incomplete file passes on a whole file and on an empty one.

## Masked findings

| option | result |
| --- | --- |
| Only count the states that stop at an accepted `fail` | The second bug still exits with 0. |
| Never stop at `fail` | Not built. Every parser would run on the data that it has just rejected, and each consequence would be a finding. |
| Skip the `fail` calls of known witnesses, if the witness then reads other files | Chosen. It reports only another file with another faulty call. 36 broken workloads of night 4242 gained no finding. |

A failing second crash of `restart` beside a finding of a lower layer is unexplorable, not a finding: a broken `fsync` would
otherwise be blamed on the application.
