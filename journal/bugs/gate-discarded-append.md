# An append that recovery discards had no assumptions, and hid a second bug

- **Found by:** the independent test of clients at 76ef93c: `second-bug-has-no-finding-and-is-known`, `concatenated-path-gets-wrong-cause`.
- **Cause:** on `posix` and `ext4-writeback` no state has an unsynced append, so its failure needs no loss. No edge excluded it, and the witness of any later
  mistake shrank into it. The append was blamed only if one string literal of the check had its name.
- **Fix:** the finding starts with the edge of its witness. The contract graphs, in which the write can survive, supply the proof and the other edges,
  without the refutations that rest on the discard. A witness no longer shrinks from another file into such a failure. A name also counts as checked
  if literals can be concatenated to it, or if it differs only in numbers from the file that the check has read last.
- **Rejected:** a proof on the recorded graph. Every crash after the trigger fails there, so one edge would cover all later bugs.
- **Still open:** without contract graphs, and in `restart`, the assumptions stay `none`. A name that the check takes from a file is still not blamed.
- **Test:** the cases, `TestDiscardedAppendHidesNoSecondBug` and `TestGatePassesNoSecondBug`.
