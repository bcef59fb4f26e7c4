# Silent coordinators outlast `--retry-timeout`

Found by the independent test of the cluster at 0f8e7ff.

- **Showed:** a timeout of 2 s took 30 s.
- **Cause:** it started after the first attempt, and was tested only between attempts of 20 s.
- **Fix:** a call ends once no leader has answered a call or a probe for that time, and at least for 2 s.
- **Rejected:** a deadline on the call, which would end long polls and slow submissions to a healthy leader.
- **Cost:** none.
- **Test:** `TestRetryTimeoutEndsACallToASilentCoordinator`.
