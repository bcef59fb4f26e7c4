# A shared report names the other script

Found in the project's own work after 0f8e7ff; no release has it.

- **Showed:** of two equal inputs that share one job, the second had the file name of the first in `assertion_sources`.
- **Cause:** only the lines in the coverage were renamed.
- **Fix:** the assertion sources are renamed too.
- **Test:** `TestEqualInputsShareAJobAndKeepTheirReports`.
