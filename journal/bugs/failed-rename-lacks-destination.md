# A rename that raced with the `mkdir` of its destination had no cause

- **Found by:** the independent test of the gate after 76ef93c.
- **Symptom:** the finding named no racing call, and no rule could accept it. If the source was missing, the rule named it as the destination.
- **Cause:** the event of a rank's error had only the first operand of the failed call.
- **Fix:** its existing field `NewPath` has the second, and the racing call is searched for both.
- **Failed attempts:** none.
- **Cost:** a rule that names the source after `rename to` must be written again. Earlier traces keep their earlier report.
- **Test:** `TestFailedRenameRacesOnEitherOperand`, and the case `usage/rename-into-missing-directory-names-no-race`.
