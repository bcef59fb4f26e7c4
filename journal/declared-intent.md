# Declared intent in place of guesses

## Problem

The known false passes went from 13 to 13, 21 and 17 rows in four rounds of patches, and up to half of each round's finds came from its own fixes. Most rows
were heuristics about what the user had meant. Two pairs of cases proved that no heuristic can be complete:

- Two scripts count the results of repeated waits with the same calls, and expect opposite verdicts.
- `verify-passes-a-marker-that-remains` and `verify-rejects-a-kept-checkpoint` both delete an `unlink`, and expect opposite exit statuses.

## Timeouts of scripts

An error of a rank is a finding unless the script raises it with `raise_timeout`, or its wait has one of three forms. That deleted about 3,200 lines,
and all executions that probed a timeout. Of the test scripts, which were mostly written to defeat the heuristics, 114 correct ones needed an edit. About 100 only rename
`fail`, and 14 add a test before a call that could be refused. No script of a generated night needs one.

| option | result, from a prototype |
|---|---|
| fair scheduling: an idle loop times out only when no rank can run | 63 of 160 broken scripts pass, and 43 of 120 correct ones still fail |
| a verdict of its own for errors that need a timeout | the same partition |
| `io.wait_until(predicate, timeout)` | users must rewrite loops, and heartbeats, quorums and locks do not fit |
| no required waits | breaks the most common poll |

The printed edit makes 106 of 160 broken scripts pass if it is applied blindly. So it has its own line in the report, is conditional, and is never in `fix_edits`.
A first version appended it to the fix, where a tested barrier replaced it. The coverage lists each use of the name in the source, and not each line that has raised:
that is a superset, and needs no state in the search.

What went wrong on the way:

- The prototype left each `fail` inside a required wait to the search, also in executions outside it. A wrong read of a build could then be lost. It is now deferred only
  if the rank has repeated an attempt, and another rank was active afterwards or has an error.
- It recognized the built-in function by the name of the innermost frame, so an index error in a script's own `raise_timeout` counted as declared.
- The error of `raise_timeout` began with `fail:`, so a stuck wait got the advice to make the edit that it already had.
- The printed edit does not help if a producer gives up its own wait silently. The producer must declare, and the report now says so.
- `if attempt == LIMIT - 1: fail(…)` in a `for` is no required form. The list stays closed.

## `verify` and the gate

`absent` needs `--allow-absent`. The search for a silenced check (575 lines) and the hashes of a concurrent program's calls (275 lines) are gone. Two false passes of `verify`,
one of the gate and two false refusals became right. Seven cases now pass the flag, and two of concurrent programs use rules without offsets. Those of one run
do not always suffice: in `order-of-tasks-makes-known-finding-new`, one of three orders lacks an ordering of two writes that the others need.

A rule for a renamed initial file has the qualifier `initially PATH`. Naming such a file only by that path was tried in the prototype, and reopened another
case. A further qualifier can only narrow a rule.

The demand for `may be damaged by restart` still rests on samples, and its false pass remains. An exact form needs the failure of the check per file, as a formula.
