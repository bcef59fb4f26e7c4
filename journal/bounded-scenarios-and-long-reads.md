# Scenarios and long reads are bounded tests

## Problem

A restarted server that fails only on the tenth of 20 values of a file passed, as did a long read that is wrong only on unsynced content with
a hole. Both run arbitrary Go code on a whole file. With n unsynced sectors it has 2^n inputs, and code that fails on exactly one of them cannot
be told from correct code without running that one. No tool that treats the code as a black box avoids a bound.

## Options

| option | cost | result |
|---|---|---|
| every scenario, with second crashes, after a kill at the end of every call | four small jobs took 2.0, 3.8, 6.8 and 14.1 core-seconds against 0.7, 2.9, 4.8 and 7.0 | covers no state with a loss; dropped |
| the five scenarios that use files, without second crashes, on each recovered image of executions with up to 4,096 states | 40 to 100 ms per workload, or over 1,400 core-seconds on a quick suite of 700 | too slow as a default; `--run-budget 1048576` selects it |
| the same up to 128 states | about 17 ms per workload of one call | chosen |

The figures are from 12 workloads of each family of the quick suite, in single runs on a loaded machine.

## What is not exhaustive

The bound covers 12,816 of the quick suite's 31,414 workloads on the `buddy` design, which has more states than stripefs. Of those 12, it covers 11 sequences of one call on names and 9 of two, 8 of one call on data, 7 of two and 5 of three. The others tear many
sectors: one write of 9,000 bytes on 512-byte sectors has 2^18 images. No checkpoint workload is within the bound.

Long reads now see the content after every call of up to 64. Zeros at the end of a stripe can be stored or missing, which multiplied the
results of a read, so a sparse content is read only where each stripe has its full length. Torn contents get the reads across stripe boundaries.

A Go program's `keep` is known only through the library under test. The real saves that probed a few values are replaced by 10,000 that stop at
their first request, and the job fails if another argument gives a `keep` of its trace.
