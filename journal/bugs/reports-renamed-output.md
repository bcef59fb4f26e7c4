# A script that only renamed its output counted as fixed

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** `run` published `part.N.nc` instead of `part.N`, so `if io.exists(path)` skipped the check. `verify` and `--baseline` said `fixed`, although the sync was still missing.
- **Cause:** only traced and Go programs had `changed_files`.
- **Fix:** a script with a check has them too, and must still change the finding's files if it leaves a new one.
- **Failed first:** without that condition, a fix that removes its journal or the faulty write was `unverified` (`clients/removed-journal-is-unverified`).
- **Still open:** a new name that differs only in its digits (`clients/padded-output-name-is-fixed`).
- **Cost:** a fix that replaces one of those files by another is `unverified`. So is one that `verify` tests on an earlier build of the target, which reports no such files.
- **Test:** case `clients/renamed-output-of-script-is-fixed`.
