# A relaxed exploration that reaches a limit passes

Found by the developers' own reading of 298be44.

- **Showed:** a check that rejects one of the 2^17 listings of 17 ranks passed.
- **Cause:** a limit on the relaxed graph only retained the few ordinary executions.
- **Fix:** its work limits and its quota of parts are deleted. It has the job's run budget, and at least the default. A limit that a crash can reach
  makes the job `UNKNOWN`. A higher `--run-budget` or `continue` selects again, also for a stored trace of the same build.
- **On the way:** the new trace did not match the stored explorations of a continued job. The first execution now matches as a deferred one does, and
  the others start with the higher budget.
  The design `asynchronous-checkpoints` then showed a limit that had been silent: on the relaxed graph, `VerifyRanges` read all sectors. It is now linear there too.
- **Open:** the graph has no servers on which to interpret a `restart` that the lazy evaluator abandons. Of 1,200 jobs of night seeds 7311 to 7314,
  only `index_rebuild` reaches any limit, and it reaches this one: it encodes a listing of up to 48 unordered names as JSON. Reporting it would make eight correct
  jobs `UNKNOWN`, and no budget covers 2^48 listings. It needs a lazy `json.encode`.
- **Cost:** a correct check that enumerates over about 15 unordered calls is now `UNKNOWN`. Requests to a target gain two optional fields.
- **Test:** `TestLimitOfTheRelaxedGraphIsUnknownUntilTheRunBudgetRises` in `cmd/crashcut`.
