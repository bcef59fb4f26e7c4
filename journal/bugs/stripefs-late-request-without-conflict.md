# The late request of a killed client takes effect without a conflict, or in its fourth send

- **Found by:** the review of the fix in stripefs-late-request-executes.md.
- **Symptom:** the call of a killed client takes effect after the kill.
- **Why it is linearizable:** the call has not returned, and linearizability lets such a call take effect at any later time. A server gets the same bytes from a killed
  client as from one that is paused after the send, so each such history is also that of a slow client whose call overlaps those of the others, and
  must succeed. As on Linux, the resolution of the path is a step of its own. The reply cache excludes a second execution.
  - Without a conflict, the request does what the call would have done at the server's last reply to the client. That holds only as far as the server detects
    conflicts: the independent test of stripefs at 5f93bed4 found three that it missed (stripefs-late-request-misses-conflict.md).
  - The fourth send is not checked, and can remove or overwrite what another job has synced since the kill. It needs no race on the file: the rename of any
    directory counts as a conflict, and the first one can precede the call. **This loss is open.**
- **Rejected:** no limit on the resends, because a stream of directory renames or overlapping writes would then starve a live client. A deadline or a confirmation only moves the
  last message, which can be delayed in the same way.
- **Test:** `TestLateUnlinkHasNoEffectBeyondThatOfSlowClient`; `TestFourthSendOfKilledClientDestroysNoLaterFile` is expected to fail.
