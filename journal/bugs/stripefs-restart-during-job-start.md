# The restart of one server failed a job whose ranks had not all connected

- **Found by:** the independent test of clients at b8e0d463.
- **Symptom:** a job of 256 ranks ended with `connect to server ...: EOF` after its setup and the calls of some ranks.
- **Cause:** each rank connected to all servers once, and one error cancelled the job.
- **Fix:** the job checks each address once before its first call, with 5 s for a server that restarts while others run. After that, a rank's failed connection counts as lost, and is retried as in any running client.
- **Failed attempts:** with connections made at the first request, a rank of a cancelled job could not connect to finish its call.
- **Cost:** 12 more connections per job. The error for one wrong port takes 5 s.
- **Test:** `TestRanksConnectAfterRestartOfServer`, `TestJobWithoutRunningServerFailsBeforeItsSetup`.
