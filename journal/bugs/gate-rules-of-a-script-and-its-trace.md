# The rules of a script did not accept its recorded trace

- **Found by:** the independent test of the gate at 9f9a21be.
- **Symptom:** the trace of `samod-19.fail.star` needed two more rules than the script.
- **Cause:** the audit of `restart` took other first crashes if the job had deferred its selection, and each failing one adds the rules of its witness.
- **Fix:** the audited crashes depend only on the size of the execution.
- **Open:** witnesses also depend on the seed, and give other sufficient rules (`reports/printed-rules-fail-with-another-seed`). Omitting the rules of witnesses
  would not help, because the proof starts from them.
- **Cost:** a small execution with a deferred selection records up to eight restarts in place of two.
- **Test:** `reports/rules-of-a-script-do-not-accept-its-trace`.
