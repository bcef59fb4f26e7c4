# Calls before an observed marker had not returned

A rank created a file and then a marker. Another saw the marker and synced the file's directory. The report had a latent
finding for the file. A correct commit by the last of 4 ranks in 4 steps was `UNKNOWN`, because its failures were refuted, and
after a refutation a barrier merges fewer executions.

An edge from a call passed on what other ranks had finished before it. It passed on the calls of its own rank only if that
call itself counted as returned, which needs `SyncsVisibleCalls`. It now always includes those that ended before the call began.

The first guess was that a refutation must record which orders it has used. The script needed no refutation at all.
