# Batches as manifests, and the end of earlier engines

## Problem
The ledger guessed which input replaces which, from names, checks and relative paths, and tracked declared inputs apart from their jobs.
Ten known bugs came from that, four of them a passing batch that hid a failure. Resolving moved declarations was quadratic: 4,000 inputs
caused 19 elections.

## Options
| option | outcome |
|---|---|
| declare first, then submit each job | keeps streaming, but two concurrent commands interleave, which was one of the bugs |
| one commit after all uploads | chosen. A batch is a map from keys to entries, which `TestBatchEqualsAMapOfItsKeys` compares with a plain map, delayed duplicates included |

The cost: the jobs of a batch start only after its last upload. Scripts are small; for gigabytes of traces this delays the first job.
Without `--batch`, each input is still submitted at once.

## Decisions
- A repeated request keeps the log position of its first application. Ignoring it would be wrong: a retry can admit a job that the first
  attempt refused, and the client then holds an ID that the batch lacks.
- A directory or module is an entry with neither job nor error. That clears the entry of a directory that was missing, or of a module
  that had a syntax error, by the same rule as any replacement.
- "A script without `run` is a module" was rejected: `def rnu` would silently leave the night.
- The protocol version is in the path. A header would be ignored by earlier coordinators, which would then drop a manifest's entries.

## Migration
The first plan was to translate stored commands into manifests. That can lose an acknowledged job: replacements decided what expired, and
expiry decided what was admitted. So `version8*.go` replays the commands of versions 1 to 8 with their effects, and the first later command
converts the state, at one log index on all replicas. Only declarations are replayed more simply, because no job depends on them.

That command also ends the unfinished jobs of earlier engines. Their units were the reason for the payload migrations, three unit kinds
and `KeepsFormerFindings`.

## A large input in a manifest

With one commit after the last upload, one large trace delayed every job. Interim manifests with "still uploading" entries would show
other clients a rejected input. Instead, the client starts the uploaded jobs every 250 ms without entries. They are `unlisted`, which
counts like replaced, until the manifest names their IDs. A submission that takes under 250 ms still sends one request.
