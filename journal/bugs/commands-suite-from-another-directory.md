# A suite from another directory replaces no job

Found by the independent test of the cluster at 96954ca.

- **Showed:** the suite of a broken build kept deciding its batch after the fixed build was submitted from a new checkout.
- **Cause:** a suite's path includes the working directory, and the rule for a moved input needs a check, which a suite lacks.
- **Fix:** the suite's name stands for its check. A constant path would not have matched the jobs of 0f8e7ff.
- **Test:** `TestSuiteFromAnotherDirectoryReplacesItsJob` in `cmd/crashcut`.
