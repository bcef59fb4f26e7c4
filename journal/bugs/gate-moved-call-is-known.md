# A moved call of a concurrent traced program was `known`

- **Found by:** the review of the fix in `gate-unchanged-program-is-new.md`.
- **Symptom:** a sync that moved before a write added a bug, and `--fail-on new` passed.
- **Cause:** `tasks_hash` had the calls without any order, so the program counted as unchanged, and offsets and relations were not compared.
- **Fix:** the tracer stores two hashes of the order of the first and the last call of each kind. One has the order of the tree of tasks, which is stable for
  dedicated tasks and for shell commands. The other has the observed order, which is stable for equal jobs that migrate between threads. A program
  is unchanged only if one of them is equal. Otherwise the orderings must prove `known`, as for any edit.
- **Limit:** a kind is a call and its path without numbers, so a move between the first and the last repetition of both calls changes neither hash.
- **Cost:** an unchanged program whose unequal jobs migrate between threads can be `new` if its run also has other offsets or relations.
- **Tests:** `clients/moved-call-of-concurrent-program-is-known`, `TestCallOrdersDependOnlyOnTheProgram`.
