# A machine's condition is no verdict

## Scratch space

With 40 KiB free, SQLite could not recover a database, and its checker failed correct images. A checker reports only an exit
status, so the cause must be seen from outside. A check after the unit is too late: the verdict is in the shared table by then, and
SQLite removes its files. Free space is therefore polled every 5 ms during each run, with a margin of 32 MiB.

With a worker's scratch space shrunk to 40 KiB for 50 ms in every 250 ms, 8 units failed and were retried, and 25 of 25 jobs of
the SQLite WAL example passed. A shortage that begins and ends between two polls, and is not printed, is still missed.

## Missing programs

The scheduler prefers the worker that has a job's trace, so every retry went to the worker that had just failed. A job now avoids
such a worker. A worker is suspended only after the unit has succeeded elsewhere; otherwise one misspelled checker would suspend all.

`[ "$(tool)" = ok ]` hides the status 127. The checker's output was first matched against the messages of shells, the dynamic linker
and Python; [its system calls](checker-observations.md) have replaced that. Requiring the uncrashed image to pass would reject
checkers that rightly fail every state.

## Reuse

A checker can call any program of its machine. Hashing what it opened would need a tracer in every run, and the answer differs by
worker, so its results are never reused, and its shared table keys are salted with the job ID. Other results are keyed by the hash of `crashcut` too.

## Readiness

An emptied coordinator reported no missing blobs before it had looked, and the leader's view of it could be of its previous process.
The leader now asks each node. `nodes wait` accepts only scans that began after the command, so it takes up to one scan interval of 5 s.
