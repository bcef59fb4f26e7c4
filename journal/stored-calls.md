# A trace stores the calls of a program, not the requests of a build

## Problem
`trace --stripefs` repeated the program's calls on the installed build, and stored what its servers did. A job with another build applied only that
build's recovery and oracle. So the manual's bisection printed `PASSED` for a build whose client skips an `fsync`, and the trace of a broken build failed on
the fixed one (`tracing/stored-trace-passes-a-broken-build`).

## What to store
| option | result |
|---|---|
| refuse another build | rejected: each commit would need a night of tracing |
| the calls beside a recording, which serves as a cache | rejected: the builds of a night differ from that of `trace`, which would record for nothing |
| a new format for calls, as for scripts | rejected: it would repeat the sharing, mapping and checksums of payloads, and released traces would stay wrong |
| **a trace with only the calls and the events of the ranks** | chosen. A recording has the same ones, so one function reads new traces, released traces and witnesses |

Such a trace has version 4 with the layout of 3, because an earlier reader would pass it as a recording without disk calls. The traces of scripts keep their bytes.
A released recording lacks the length of a `sync_range`. The adjacent write gives it for `O_DSYNC`, but not for `msync`, so such a trace is refused.

## Dividing the recording
One unit needs 5 ms per execution of 0.3 MB and 0.11 s per execution of 95 MB (128 and 24 executions of MPI programs, in core-seconds of the target).
With 132 executions that is 15 s before any other unit can start.

| option | result |
|---|---|
| one trace per execution | rejected: each has all data, 13 GB in that job, and witnesses name one trace |
| record an execution in each unit that needs it | rejected: a client would need the build to write a witness |
| parts whose sections a join concatenates | not built: the offsets of each part's own bytes must move, which changes the format |
| **parts that continue the literal section of the source, and a join that encodes them again** | chosen. The result equals that of one unit, byte for byte |

A part has about a second of predicted work, twice that of other units, because each downloads the whole source. The gain on a cluster was not measured.

## What remains
The job stores the data a second time, in its recorded trace. A witness has one schedule, so `verify` without a new trace is `inconclusive` for a finding of a further execution.
