# Restarts and second crashes

## Problem

At 0a65bac the oracle read the file system once after the recovery phases. Of 15 seeded bugs that an independent
author kept because they passed or got a wrong cause, 9 needed the production entry point, a restarted server, a second
crash, or a contract for space or retention. A library that encodes its data was reported as corrupt.

## Options

| option | result |
| --- | --- |
| Nodes that exist only under a guard, so that second crashes are exact | Not built. It changes the definition of a state, and every count. |
| Run `Recover` itself on lazy disks | Not built. Its code after the phases would have to be resumed on changed disks. |
| Record recovery and use on representative images, and explore that second trace | Chosen. No engine change, apart from a fixed first cut. |

What needs no second trace runs in every state, with exact counts: the start of the servers, new identities, space,
retention and a script's `restart`.

## Choosing representatives

Paths of the class engine are not enough. `Trim` does not branch, and a log replay takes one path whether or not it
restores anything. Each rule below was added after a miss.

| missed | rule |
| --- | --- |
| a redo log that is emptied before the replayed data is durable | a write of equal bytes is no feature; one that restores an acknowledged loss is its own |
| a redo that removes its log between two steps, found by the differential test against all pairs of crashes | pairs of consecutive changes are features |
| an unsynced trim on a later stripe | `extend` extends over a whole row |
| a cut page that is not zeroed, on btrfs | `extend` appends inside that page |

## Cost

Every tenth workload of night 1, one execution each, with `bench/stages` on an idle AMD EPYC, three runs each:

| version | restarts, core-seconds for 30 jobs |
| --- | --- |
| 6c80366: every candidate with a new feature, all data evaluated | 3.70, 3.83, 3.92 |
| 163418c: a representative replaces those that it covers, data is sampled, large jobs restart with 2 ranks | 2.01, 2.03, 2.09 |

That is 68 ms per job, or about 20 core-seconds per night. The three changes were not timed separately. Pairs of changes
then took it from 2.3 to 2.75 core-seconds on a loaded machine. A job has about 18 restarts of 4 ms. The profile is flat:
32% builds second graphs, 28% explores them, 16% records and 22% selects. Further executions run only the scenarios that
keep the first cut, on one crash per recovery path. Not copying a file's expected content at each write gained nothing measurable.

## The checkpoint oracle

`Restore` has 2^n results on n unsynced sectors, which only a broken library reaches. To keep exact counts there without
knowing the format, the oracle runs the library twice on substituted content. If those bytes come through, one
comparison predicts all results. Otherwise the library runs on every combination, within the run budget.

The 76 library workloads of night 1, one execution, core-seconds on a loaded machine; none had a finding or an unexplorable state:

| plain | compressed | incremental | asynchronous |
| --- | --- | --- | --- |
| 23.4 | 30.4 | 22.9 | 29.4 |

## Wrong guesses

- Starting the servers in every state advanced the epoch once more than production does, which hid a lost epoch. That
  first start now keeps the attributes of a server's top-level files.
- An image does not tell written zeros from holes. As holes they gave a false finding on `ext4-writeback`, so models
  with stale data now take them as allocated. A bug that needs a hole to survive a restart is missed there.
- The unsynced calls of a killed server must be events of the second trace, and its cuts must contain them all.
  Without that, a second crash could come before calls that the first cut had executed.
- An unconditional `syncfs` at each start would have repaired the restart without recovery in one line. It would also
  sync twice after every recovery and make recovery's own last sync untestable, so an unsynced attribute selects it.
