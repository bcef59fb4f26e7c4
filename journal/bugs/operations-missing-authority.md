# `cluster up` wrote a new authority into an existing cluster

- **Found by:** the independent test of operations at 76ef93c.
- **Symptom:** after `authority.json` was moved away, a file of another cluster took its name.
- **Cause:** a missing authority meant a new cluster.
- **Fix:** a directory with a credential or a ledger resumes without an authority.
- **Test:** case `operations/cluster-up-replaces-a-missing-authority`.
