# The late request of a killed client takes effect without a conflict, or in its fourth send

- **Found by:** the review of the fix in stripefs-late-request-executes.md.
- **Symptom:** the call of a killed client takes effect after the kill.
- **Why it is no loss:** the call has not returned, and linearizability lets such a call take effect at any later time. A server gets the same bytes from a killed
  client as from one that is paused after the send, so each such history is also that of a slow client whose call overlaps those of the others, and
  must succeed. As on Linux, the resolution of the path is a step of its own. The reply cache excludes a second execution.
  - Without a conflict, nobody has changed the name, size or bytes since the server's last reply to the client. The request destroys only what the call would have destroyed then.
  - The fourth send follows three conflicts during the call, so other clients were already racing with it. It can remove or overwrite what they store until it arrives.
- **Rejected:** no limit on the resends, because a stream of directory renames or overlapping writes would then starve a live client. A deadline or a confirmation only moves the
  last message, which can be delayed in the same way.
- **Test:** `TestLateUnlinkHasNoEffectBeyondThatOfSlowClient`.
