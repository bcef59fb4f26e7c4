# An accepted late sync of one step accepts that of all steps

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** status 0 after a script had lost all its syncs.
- **Cause:** `isPartlySynced` looked only for the next commit of the writer's own rank, so the finding got no Acceptance ID.
- **Fix:** it also compares the steps up to their next barrier, after which another rank may commit.
- **Still open:** a step with two barriers (`clients/acceptance-two-barriers`). Counting barriers would make every sync after a loop ambiguous.
- **Test:** case `clients/script-acceptance-covers-late-syncs`.
