# `cluster up` hangs once the first operator is revoked

Found by the independent test of the operations at 0f8e7ff.

- **Showed:** no output and no client.json.
- **Cause:** it polled with that credential, and retried every error.
- **Fix:** it polls with the coordinators' credential, and a refusal is an error.
- **Rejected:** ending with an error for the revoked operator. That first attempt stopped a cluster that served all others.
- **Cost:** none.
- **Test:** `TestRevocationsOutlastARestore`.
