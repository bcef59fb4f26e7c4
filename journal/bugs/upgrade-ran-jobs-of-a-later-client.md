# An upgrade ran the unfinished jobs of a later client

- **Found by:** `make test-upgrade`, after rolling upgrades were added.
- **Symptom:** scripts with a target of engine 5 ended in `error` instead of `incomplete`. Complete jobs also gained the field `cost`.
- **Cause:** the migration retired a job by its client's engine, and an earlier coordinator had stored a later one.
- **Fix:** if the ledger's own engine is retired, so are all its jobs. Only `status` asks for costs.
- **Test:** `make test-upgrade`, unchanged.
