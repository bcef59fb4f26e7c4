# A filter of a listing was dropped if it used a list

- **Found by:** the independent test of termination at 76ef93c.
- **Symptom:** a cleaner that tested `name in expired` took minutes with 9 ranks, because each subset of the concurrent names was a class.
- **Cause:** `filterHook` accepted only strings, integers and Booleans as the variables of a filter.
- **Fix:** it accepts tuples, and lists and dicts if the loop has no statement that may change any container. A loop that calls a function of the script has no such filter.
- **Failed attempts:** accepting every container is unsound, because the loop may change it under another name.
- **Cost:** none.
- **Test:** `TestFilterOnAContainerIgnoresOtherNames`, `TestFilterOnAContainerHasTheCrashesOfAllInterleavings`, and the case `termination/cleaner-that-tests-a-list-needs-minutes`.
