# The search ran another program than the script

- **Found by:** the independent tests of schedules, usage and reports, and the review of the code, at 76ef93c.
- **Symptom:** an error in a `print`, a count of mismatches or the code after a timeout was never reached. A name filter raised an error of its own.
- **Cause:** the analyses of counters, timers, flags, messages and filters accepted forms for which they were wrong.
- **Fix:** a counter grows by a constant in every iteration, and an iteration that skips one of its guards is not idle. Timers are numbers with
  arithmetic, and an omitted iteration does not advance them. A `print` uses the types of its variables, and a periodic one is evaluated in each
  iteration. A test of a path is omitted only for a valid path. A poll with one attempt is no wait, and each retry evaluates the message
  of its timeout. A linearization runs the script itself, or only with the rewrites that omit requests, so a rewrite alone cannot give a finding.
- **Failed attempts:** deleting the analyses. Correct scripts of 8 or 16 ranks then had no verdict within 30 s.
- **Cost:** a `print` with an index, a division by a variable or a call now counts as a use of its variables.
- **Test:** `TestScriptsHaveTheirRankErrors`, `TestSearchHasTheCrashesAndErrorsOfAllInterleavings`; the cases `conditional-counter-in-a-poll-is-dropped`, `global-flag-hides-the-timeout-path`, `list-extended-in-a-poll-is-a-timer`,
  `error-in-a-print-branch-is-removed`, `error-in-a-print-condition-is-lost`, `error-in-a-print-argument-is-lost` and `name-filter-reads-an-unassigned-variable`.
