# A slow client asked for `recover` in a healthy cluster

- **Found by:** the independent test of stripefs at 9bdd6d9a.
- **Symptom:** a job failed with "run stripefs recover" after metadata0 had been repaired by another client, and metadata1 had restarted.
- **Cause:** the client judged by a status of metadata0 from before that repair.
- **Fix:** it gets all statuses again, and returns the error only if they are unchanged.
- **Failed attempts:** none.
- **Cost:** one more round trip before that error.
- **Test:** `TestSlowRepairSurvivesRestartOfOtherMetadataServer`; case `stripefs/slow-client-is-told-to-run-recover`.
