# The fourth send of a killed client destroyed what another job had synced since

- **Found by:** the review of the fix in stripefs-late-request-executes.md.
- **Symptom:** after three conflicts, which could be unrelated renames of directories, the delayed request of a killed client removed or overwrote a later synced file.
- **Cause:** the fourth send was not checked, so that conflicts could not starve a live client.
- **Fix:** every send is checked. A request runs only if no conflict has followed the server's last reply to its client. The kill follows that reply, so each conflicting
  call that starts after the kill stops the request, whatever the timing. Progress has its own mechanism (`stripefs/resend_priority.go`): from the fourth `lateStatus` on, the server
  suspends the conflicting requests (stripefs-priorities-of-ranks-add-up.md) until the resend arrives or a timeout expires. The timeout doubles from 10 ms (stripefs-large-write-starves.md), and no result depends on it. The client calls no
  other server before the resend, so two clients cannot wait for each other.
- **What remains, and is linearizable:** without a conflict, the request of a killed client does what its call would have done at that reply. A server gets the same bytes
  from a client that is only paused, whose call must succeed.
- **Rejected:** a deadline or a confirmation only moves the last message, which can be delayed in the same way.
- **Cost:** under contention, conflicting requests wait for one round trip of the starved client, or for the timeout if that client has died.
- **Test:** `TestFourthSendOfKilledClientDestroysNoLaterFile`, `TestLateUnlinkHasNoEffectBeyondThatOfSlowClient`, `stripefs/resend_priority_test.go`.
