# One follower's full disk refuses every `resume`

Found by a further independent test of the cluster at 0f8e7ff.

- **Showed:** status 4, while new jobs were accepted.
- **Cause:** the disk was checked before the leadership.
- **Fix:** a follower redirects, and a full leader hands over, as for a submission.
- **Cost:** none.
- **Test:** `TestFullFollowerRedirectsAResumption`.
