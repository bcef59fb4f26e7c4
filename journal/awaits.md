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
| it occurs during an await, and its execution has an await whose object another rank changes later | chosen |

The recorder detects awaits from a rank's reads and their responses, in every execution, and decides at the end. An
error with another cause is not lost: the schedule without the futile retries has it too. Under the search the
interpreter reports loops, because it shortens them, and because a comprehension that repeats a read has no exit.

## Consequences

A poll that no limit can end, as for a marker that was already removed, is now a finding like any other deadlock. A
first execution that reaches a small limit no longer makes the script invalid. A rank that reads an unrelated file
between its timeout and its `fail` gets a finding, since that read may have caused the failure.
`TestOnlyAnErrorThatATimeoutCausesIsExempt` has 16 variants.
