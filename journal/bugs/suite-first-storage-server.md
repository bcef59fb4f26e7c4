# The quick suite passes a bug that needs one first storage server

Found by running the quick suite on every mutant and design bug at 96954ca.

- **Showed:** it passed `wrapped-stripes-deleted`, whose recovery deletes the stripes that wrap past the last server.
- **Cause:** each workload of the family `layouts` has one file, and the first file always starts on the same server.
- **Fix:** the family `first-servers` has each stripe count on each first server. It comes last in both suites, so stored units keep their workloads.
- **Cost:** 100 more workloads.
- **Test:** `TestSuiteStartsEachLayoutOnEachServer`.
