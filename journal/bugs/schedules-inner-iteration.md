# A race with an inner iteration of a long loop passes

Found by the independent test of the executions at f4bcaf3; it is the remainder of schedules-01-first-iteration.md.

- **Showed:** a rank that deletes the input after it reads step 150 of 200 passed.
- **Cause:** iterations beyond 200,000 events were dropped.
- **Fix:** each is recorded, and judged if its outcome is new; see scenarios-12-15-outcomes.md. Past the run budget the job is `UNKNOWN`.
- **Cost:** quadratic. A correct loop of 200 steps takes 3.5 core-seconds instead of 1.9, and one of 950 steps 38 instead of 2. Night jobs have no conflicts.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/inner_iteration` in `cmd/crashcut`.
