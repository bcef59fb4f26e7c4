# An accepted finding hides another cause at its line

Found by the independent review of the limits at 0f8e7ff.

- **Showed:** one `fail` rejected a lost log, which every execution has, and a listing that needs a dictated schedule. The job had one finding, and accepting it gave status 0.
- **Cause:** a line stopped being a suspect with its first failure in any execution. The recorder also dropped a judged race whose line had failed before.
- **Fix:** the selection shrinks each failure of an execution to its cause: the calls of one call stack must persist before they return, or before
  another call begins. The line stays a suspect for the crashes of the relaxed graph that meet all those constraints. A single image confirms a line
  only if one sync removes all its crashes. A judged race is retained if it has a finding with a new ID.
- **Rejected, on paper:** one suspect per lost line, from the relaxed graph alone. A real journal loses later calls too, so no execution would confirm them.
- **Limit:** a cause whose crashes all lie within the window of a known one is not searched, and neither is one behind a failure that names no two calls.
- **Cost:** 195 scripts, among them every broken form of a night, get 1,239 executions instead of 1,237, and no new limit.
- **Test:** `TestAcceptedFailureHidesNoScheduleOfItsLine` in `cmd/crashcut`.
