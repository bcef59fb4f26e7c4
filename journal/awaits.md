# Which errors a timeout excuses

## Problem

Some schedule exhausts every bounded poll, so its `fail("timeout")` cannot be a finding. The exemption was a flag that
the search set for a rank at the limit of a loop, and never cleared. That gave three wrong answers:

- it hid the error of an unrelated race after a poll for an optional file;
- a recursion is no loop, so its timeout was a finding;
- the executions of the file system's layer do not run under the search, so a timeout in one of them was a finding.

## Options

| an error is exempt if | result |
| --- | --- |
| its rank has ever timed out | the first wrong answer |
| the failed call names the polled path | rejected on paper: a poll for `/ready` before a read of `/data` would be a finding at any limit |
| its execution has a timeout that a longer wait avoids | rejected on paper: it hides the unrelated race again once the optional file is created late, and every bug of the code that handles a timeout |
| it occurs during an await, and its execution has an await whose object another rank changes later | the rule of 76ef93c. It compared paths and call depths in every execution, and gave 13 wrong verdicts |
| its loop has reached the limit, and a later step conflicts with the last iteration | 6 false passes in 37 scripts: the later change may depend on the loop's end |
| any attempt of its loop sees another rank's change when that attempt is delayed | passes a loop that counts mismatches and also tests a stop flag |
| the same, for an attempt that has made no local progress, or one of the last iteration that can decide an exit | chosen |

Only the search applies the rule, with its own footprints. If the rank changes nothing after the attempt, the execution shows whether a change
follows. Otherwise a second execution pauses the rank there. An error that a longer wait does not avoid also occurs in the class with the delayed
attempt, so by induction in one without a later change. A linearization copies the decision of its class. Any other execution omits each error that
could be a timeout, unless the rank has only retried a file that no other rank names.

A loop has reached its limit if it has no element left, if a test of a variable that only counts iterations ends it, or if it ends after results with
which it has continued before, or after as many attempts as in a further execution whose results stay the same.

## Consequences

An error of one rank hides the timeouts of the others in that execution, since it may be their cause.

Whether the limit alone causes a `fail` is a question about two schedules, so the search answers it and no single execution: see
bugs/schedules-tolerated-timeouts.md. A refused call after a loop whose `break` leads to the same call stays exempt, if the awaited change follows the one
that the call needs. That script is a correct poll, whatever its flag is called. `test/schedules/testdata/errors` has the scripts, and
`TestSearchFollowsTheRuleForTimeouts` the rule on all interleavings.
