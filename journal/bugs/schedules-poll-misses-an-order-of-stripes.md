# A poll of several stripes lacked some torn results

- **Found by:** the comparison of the search with every order of requests, in 7 of 4,500 random programs.
- **Symptom:** no execution had a poll that ends with an old last stripe and a new first one, if the old first one keeps it waiting.
- **Cause:** the last read of an idle iteration wakes no sleeping rank. The writer then never ran after both reads, and only that race reorders them.
- **Fix:** each request of an exchange wakes ranks, because it is not the last in another order.
- **Cost:** none in the polls of `schedules/equal-striped-writes-are-bounded`.
- **Test:** `TestUnboundedSearchFindsEveryOrderOfConflictingRequests`, with the seeds 498, 1313 and 2351.
