# stripefs survives the restart of one server

## Problem

A server that started again without `recover` acknowledged lost stripes, showed truncated data, kept unusable names and blocked later saves
(`cmd/stripefs/server_restart_test.go`). The first fix refused such a start. A restarted server cannot know what it has lost, and the job that
made the lost change may have exited, so replay by clients, as in NFS and Lustre, does not cover "any rank's earlier writes".

## Options

| option | cost | why not |
|---|---|---|
| sync each metadata change before the reply | an `fsync` per create and extending write | production would no longer make the disk calls that the night evaluates |
| freeze all servers and run `Recover` remotely | a pause proportional to the number of files | the others do not serve |
| mark dirty directories on the peer, and fail their syncs | one message per change | returned calls vanish under a running job, and each cross-server inconsistency needs its own repair |
| **a backup in the other metadata server's memory** | 1 to 3 more round trips per change, no sync | chosen |

Only the last was built.

## Design

- `backup.go`: a response carries the server's unacknowledged changes, and the client stores them on the peer before it uses the response.
  Servers need no addresses of each other. Locks, leases, fences and the reply cache are rows of the same log, so a retry after a restart runs once.
- `backup_images.go`: redo alone is wrong. If the disk keeps a rename that no client has seen, restoring the old name gives the file two.
  So the backup gets a path's image before its first change. Restoring several paths is not atomic either, hence `/redo`.
- `lost_writes.go`: file data is too large to copy. The metadata server keeps the unsynced ranges with the storage server's boot verifier, and
  a sync ends with a confirmation there. The error stays until the bytes are replaced, because a second `fsync` that succeeds would break the contract.
  A failed `fsync` advances the verifier as well.
- A file that is never synced would count as lost at a reboot weeks later. Storage processes therefore sync 30 s after a change, and store how far.
  Checksums of the ranges would also spare a process kill, but a partial overwrite invalidates them.
- Reads of lost bytes fail only in jobs that ran before the loss. Otherwise no restarted program could read its log to find the valid prefix.

## Cost

Twelve processes on loopback and tmpfs, with their start and stop, in core-seconds of three alternating runs on a loaded machine:

| job | before | after |
|---|---|---|
| 4 ranks save 5 steps of 4 MB each | 1.2 to 1.3 | 1.5 to 1.6 |
| 2 ranks create and write 1,000 small files each | 2.2 to 2.4 | 5.7 to 6.0 |

## What went wrong

- `SyncAll` reported every lost write, and each `stripefs run` begins with it, so one loss stopped all later jobs. It now omits earlier jobs' losses.
- The search for faults found that the metadata code assumed that a failed `create` or `rename` has no effect (`atomic_disk.go`), and that a repeated
  sync skipped a synced length whose own `fsync` had failed.
- A truncate did not clear the loss of a chunk that no longer existed.
- The activation's 24 attribute updates multiplied the runs of the `first-start` scenario, by about 2 core-seconds per job. It now records only the
  handshake: a one-write job takes 0.68 core-seconds, as before (two alternating runs).
- The `kill` scenario restarts all servers at once, which production refuses. It now runs on `StartServer`.
