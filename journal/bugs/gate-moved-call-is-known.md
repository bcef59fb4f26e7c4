# A moved call of a concurrent traced program was `known`

- **Found by:** the review of the fix in `gate-unchanged-program-is-new.md`, and the independent test of traced programs at dda5e7df.
- **Symptom:** a sync that moved before a write added a bug, and `--fail-on new` passed. So did two swapped `pwrite` calls, a moved store to a mapping, and a wrong range of `msync`.
- **Cause:** `tasks_hash` had the calls without any order or range, so the program counted as unchanged, and offsets and relations were not compared.
- **Fix:** the tracer stores hashes of the whole sequence of calls, stores and ranges. Two have the order of the tree of tasks, which is stable for dedicated tasks, shell
  commands and pools of equal jobs. One has the observed order, for a sequence that migrates between threads. A program is unchanged only if one of them is equal.
  Otherwise the orderings must prove `known`, as for any edit.
  Each hash also has the kinds of the calls that other tasks have overtaken in the reruns, because a removed join changes no order of the first run (`clients/gate-passes-a-removed-join`).
- **Argument:** each hash omits only what no order of calls depends on: data, the numbers in names, and the positions of appends. The distance to the previous call on a path replaces those numbers.
- **Failed attempts:** the order of the first and the last call of each kind missed a move in a middle iteration. Sorted jobs would accept pools of unequal jobs, but
  `write, write, fsync` and `write, fsync, write` are then equal too.
- **Second fix:** a removed wait among calls whose kinds already race changed no hash (`clients/gate-passes-a-removed-join-among-races`). Offsets are now ignored only if
  the command and the files that it names are equal too. An edited program is therefore `new` if its run has failed at other offsets than that of the baseline.
- **Third fix** (the independent test of the gate at 1fd20f83): that hash omitted a script in a traced directory (`clients/removed-join-in-a-traced-directory-is-known`), and covered
  a log outside them (`clients/log-argument-makes-a-concurrent-program-new`). It now covers each named file whose inode and modification time the command leaves unchanged, in any directory.
- **Still open:** the same edit in a module (`clients/gate-passes-a-removed-join-in-a-module`), because the tracer does not log the untraced files that a program reads.
  Comparing offsets for every program fails for a pool, whose reruns reach other writes in each trace. And an unchanged program is `new` if its
  orderings name the lines of other threads (`clients/unchanged-concurrent-program-is-new`). Ignoring those lines would also pass a new early line.
- **Cost:** an unchanged program can be `new` if its unequal jobs, or its jobs in mid-course, migrate between threads, and its run also has other offsets or relations.
- **Tests:** `clients/moved-call-of-concurrent-program-is-known`, `clients/gate-passes-moved-store-or-swapped-writes`, `TestCallOrdersDependOnlyOnTheProgram`, `TestCallOrdersShowAMoveInAMiddleIteration`.
