# What belongs in sdk/

## Problem

`sdk/` had 33,000 lines and 387 exported top-level names, of which a target's author needs the smaller part. Package `stripefs` imported `sdk/record` for the type
`Rank`, and so every production client linked the recorder, the schedule search, the sandbox and the reports.

## Options

| option | result |
|---|---|
| keep `sdk/record` as the client's import, and move only its heavy functions | impossible: the documented `RecordExecutions` and `StartInProcess` must stay at that path, and they need the search |
| let `stripefs/workload` and `oracle` import `internal/` | no entry points are needed, but a copy of stripefs in another module would not compile |
| move the implementations, leave aliases and one-line functions, and give the client a package of its own | chosen |

## Choice

`sdk/record`, `sdk/script` and `sdk/check` are entry points to `internal/recorder`, `internal/input/script` and `internal/class/check`. `sdk/instrument` has what
a client calls. It reaches the recorder through the interface `RecordedRank`, so the import points from the recorder to it. The search for collisions left `sdk/checksum`.

`sdk/` now has about 6,000 lines and 334 names. `test/imports` keeps `stripefs` and `checkpoint` free of the models, the exploration, the jobs and the reports.

## Costs

- The entry points add about 400 lines, and `go doc` shows the fields of an alias such as `record.Job` only in `internal/recorder`.
- A server's local recovery used an empty in-memory disk in place of the other servers, which linked the image builder. It now uses a disk that discards changes.
- Most remaining names are in `sdk/trace` and `sdk/task`, whose types the engine and a target share. Moving their engine-only constants would separate them from those types.
