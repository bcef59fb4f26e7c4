# Traces with real data

## Problem
A PnetCDF restart of 300 MB, written by four ranks over an earlier one, made a trace of 1.8 GB: three executions each held both files.
Every unit copied and hashed its execution, and recovered files crossed a pipe for each audited image.

## Result
Single runs on a loaded machine. The goals were 1.1 times the data, 20 core-seconds and about 1 GiB; only the first is met.

| step | trace | `trace`, core-seconds and MiB | `check`, core-seconds and MiB |
| --- | --- | --- | --- |
| before (the trace and `check` as reported) | 1.8 GB | over 115; 12,171 | 648; 20 GB |
| one literal section for all executions, with copies found at any alignment, and mapped by readers | 300 MB | 80; 9,281 | 594; 13,709 |
| strace's log is mapped and decoded once, and the target gets the data in one file | | 15; 3,395 | |
| sector numbers instead of data in messages; audited images bounded by size | | | 96; 1,912 |
| a run with over 4,096 reads is repeated without stopping at them | | | 46; 1,727 |

The earlier file of this case is the new one shifted by four bytes. With unrelated contents the trace holds both, 600 MB.

## Decisions
- **Copies are found by sampling**: an anchor per KiB, and 1,024 consecutive probes per 64 KiB. A rolling hash would read every byte.
- **A mapping replaces the pages of a heap object.** Payloads outlive their trace in caches, so only the collector knows when to unmap.
- **Pattern bytes are still generated when a trace opens**, but once per process, uncleared and with AVX-512. Readers take plain slices,
  so true laziness needs page faults handled in the process; and the audit's whole images need every byte anyway.
- **Widened reads are kept only where they cost nothing.** If a file's content narrows the class beyond its size, the run is repeated exactly.

## What is left
Each of three schedules runs the checker several times, writes its image and explores 600 MB. The checker alone takes 12 core-seconds.
Schedules that differ only in files which the checker never opens could share their runs. `cost-per-byte.md` has later figures.
