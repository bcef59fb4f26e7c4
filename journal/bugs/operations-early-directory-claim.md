# One start with a wrong credential bound a directory to the wrong cluster

- **Found by:** the independent test of operations at 76ef93c.
- **Symptom:** a coordinator of an earlier release then refused its own credential.
- **Cause:** the blob directory was marked with the credential's cluster at the start.
- **Fix:** a node marks it only once it has its slot, or a coordinator has accepted it.
- **Test:** case `operations/wrong-credential-claims-an-earlier-directory`.
