# An accepted risk covered changes of `restart` that no sample showed

- **Found by:** the independent test of the gate at dda5e7df (`reports/accepted-risk-covers-failing-restart-with-later-damage`), and the review of an earlier fix
  (`reports/second-restart-destroys-a-file-outside-the-witness`).
- **Symptom:** `ACCEPTED` and `known` for a `restart` that deletes another file in some states of the accepted finding.
- **Cause:** the damage was found by comparing the images of a few crashes. Each form of the check or of `restart` needed another sample.
- **Fix:** a rule that does not depend on the check. The lazy evaluator logs each call of the last `restart` that changes a path, with its condition,
  also in a flow that fails. If that condition is satisfiable together with a failure, the finding needs `file PATH may be changed by restart`.
  That is decided on the contract graph of each class, for first crashes and pairs, and on each recorded execution.
- **Argument:** a path without the rule has the same name and content before and after the last `restart`, in every accepted state. So that
  function cannot have damaged it. An undecided query counts as a change, and a flow without a lazy form needs the rule without a path.
- **Rejected:** an exemption for calls that `restart` also makes in passing states, or for files that the check does not name. A deletion can be harmless before a mark
  and fatal after it, and a check can take a name from a file. A hash of `restart` would end each acceptance with any edit, and miss a new trigger in `run`.
- **Still open:** for a path that `restart` already changes in those states, only the samples tell a harmful change from a harmless one
  ([the comparison of pairs](gate-restart-damage-after-a-second-crash.md)). A proof needs the verdict of the check on the repaired state, which has no lazy form.
- **Cost:** earlier rules and baselines of a script whose `restart` writes in the failing states need `accept` again. On 18 failing scripts it prints 0 to 20 more rules,
  and their CPU time is unchanged within 20% (single runs).
- **Tests:** the two cases, and `TestRulesNameEachChangeOfRestartInFailingStates`.
