# `verify` passed a renamed JSON or numeric status, and refused joined writes

- **Found by:** the independent test of the gate at 9f9a21be.
- **Symptom:** status 0 for a script that only published its last status under another name. Status 3 for a fix that wrote an equal manifest of 6 KB in one call.
- **Cause:** a status counted as changed only if a literal of `check` left its writes, and a write above 4,096 bytes counted as empty.
- **Fix:** the status is 3 if a file outside the finding that the check can look for has other writes and ends with other bytes. No write is ignored.
- **Argument:** a fix changes how files reach their final bytes. If those are equal, the check takes the same branches at the end of the run. Equal writes in another order are exempt, because racing ranks decide it.
- **Rejected:** requiring each branch of the earlier job. A correct fix removes intermediate states, and with them the branches for those. So the test for literals remains for an intermediate status.
- **Open:** [a later test](gate-verify-of-an-unused-assertion.md) adds to this comparison, and cannot replace it. A fix that keeps the old checkpoint has the status 3
  (`reports/verify-rejects-a-kept-checkpoint`): its calls and reads equal those of a script that no longer removes a marker, and so disables its check.
- **Cost:** a correct fix has the status 3 if it also changes the final bytes of such a file.
- **Tests:** `reports/verify-passes-renamed-json-status`, `reports/verify-rejects-joined-writes`, `TestUnusedPathsAreThoseThatTheCheckCanLookFor`.
