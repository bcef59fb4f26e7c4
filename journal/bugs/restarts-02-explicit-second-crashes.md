# The explicit engine passed bugs that need a second crash

Found by the independent review of 0f8e7ff. `--engine explicit` printed `PASSED`, and only `coverage` named the omission.

- Cause: the search for second crashes needs the class engine.
- Fix: the root unit of an execution within the state budget first runs the class engine without counts and audit, and keeps only what
  concerns restarts. The first state of each such witness fails. A limit or an error of that search makes all states that would pass
  unexplorable. A limit of first crashes counts only with a `restart`, so the engine still judges the checks that exceed the run budget.
- Rejected: a search beside the enumeration, because a state that is counted as passed cannot fail later.
- Cost: that of the class engine, in one unit. A job with such a finding or limit has the new artifact `second-crashes`, which its units read.
  A sampled execution cannot pass, and has no such search.
- Test: `TestExplicitEngineSearchesSecondCrashes`.
