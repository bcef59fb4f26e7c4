# Open bugs and weak points of the cluster, examined again

From the project's own records.

| item | decision and reason | test |
|---|---|---|
| Disagreements are recognized by their text | Kept. Released targets send only text, so a flag would be a second mechanism. The risk is a reworded message, which a test now finds in the source | `TestEachMessageOfADisagreementIsRecognized` |
| `ApplyConfChange` outside the log | Kept. The documented alternative is an election at each restart of a follower. A test now pins the effect, so an upgrade of the library cannot lose it silently | `TestLeaderDiscardsAcknowledgementOfFormerIncarnation` |

## The last four rows

**Removed scratch files.** A marker file noticed only a removal of everything, and repeating a failed audit had let nondeterministic targets pass.
The missing fact was which removals are the replay's own. A target's disk now applies each change of a name to the image in memory too, and the
observer lists what a checker removes or renames. Every other entry must still exist after the run, or the unit is retried. The marker is deleted.

**Turns.** A turn was 2 s, so the last of n developers on s slots waited 2n/s seconds. It is now 4.5 s divided by the number of turns that the
waiting developers need, as in a time-sharing kernel, and at least one heartbeat of a busy worker. A unit that hangs looks like any other until it
has run, so some bound on n/s remains for any scheduler; it is 8. A first version counted a short turn as the length of the developer's units, and
then preempted units of 4 s twice.

**The token of `crashcut web`.** A script of the same origin can read the token wherever it is kept, so each run has its own origin,
`RANDOM.localhost`. The name is no secret: it only must not be predictable. So the server redirects every other name to it, and shared links still
work. Browsers try `::1` first for such names, so the command takes that port too.

**Polled limits are a limit of any tool without privileges.** Linux offers such a process two kinds of bound:

| bound | why it cannot replace the poll |
|---|---|
| a call fails: `RLIMIT_DATA`, `RLIMIT_FSIZE`, `RLIMIT_NPROC`, the size of a tmpfs | the program sees the error, and a checker turns it into its exit status. The kernel keeps no record that the bound was hit, so a lack of space would become a finding |
| a process is killed: a cgroup | only an administrator or the service manager can create or delegate one |

Stopping the program at each call that can allocate misses page faults. So the tool polls, and the manual's service sets the cgroup's bounds, which
include `/dev/shm`. An excess between two polls changes no verdict: the kernel kills submitted code first, and a unit that lacked space is retried.
