# One foreign certificate stopped every client

Found by the independent test of the operator's tools at 96954ca.

- **Showed:** a replaced address served another cluster. All commands exited with 5, and workers stopped.
- **Cause:** the first certificate error ended a call.
- **Fix:** it ends only when every address has given one.
- **Cost:** with a wrong credential and a dead coordinator, the error comes after the retry timeout.
- **Test:** `TestClientSkipsAnAddressOfAnotherCluster`.
