# Races passed as timeouts, and correct polls failed

- **Found by:** the independent tests of schedules, usage and reports, and the review of the code, at 76ef93c.
- **Symptom:** a lost wakeup, a leaked lock or a missing barrier was `PASSED`, even without a loop. Some correct polls with a limit were `FAILED`.
- **Cause:** each execution guessed from paths and call depths whether an error was a timeout, so a linearization could erase the error of its class.
- **Fix:** only the search decides, from its footprints; journal/awaits.md has the rule. A retained execution that lacks an error of its class makes the job `UNKNOWN`.
- **Failed attempts:** see that entry.
- **Cost:** a second execution for each class whose rank changes something between its timeout and its error.
- **Test:** `TestScriptsHaveTheirRankErrors`, `TestSearchHasTheCrashesAndErrorsOfAllInterleavings`; the cases `timeout-excused-by-a-change-that-does-not-help`,
  `finished-loop-excuses-every-later-timeout`, `function-called-twice-is-a-wait`, `wait-for-a-renamed-open-file-fails`, `poll-whose-reads-change-is-no-wait`,
  `poll-without-break-is-no-wait`, `read-through-a-wrapper-hides-rank-error`, `fail-after-a-finished-loop-is-a-timeout`,
  `test-of-a-parent-directory-hides-rank-error`, `stuck-poll-passes`, `stuck-poll-with-long-limit-is-unknown` and `unrelated-read-turns-a-timeout-into-a-finding`.
