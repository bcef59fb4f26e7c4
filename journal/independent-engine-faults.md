# Twenty further engine faults

## Problem

The faults in `test/enginefaults` were known when the tests were written, so they do not measure what those miss. Twenty more were
written from the engine's code alone (model-labelled), and run at 859aebd. The goal was 19 detections.

## Result

The existing tests detected 14. Each fault ran against the test packages nearest to it, and not against the whole suite.

| area | faults | detected |
| --- | --- | --- |
| exploration | a loop ignores its path; a shard drops the last key; an index over its budget becomes a template | the first two |
| templates | results numbered differently; another forcing event; other tested events | the first |
| lazy disk | a long read ignores truncates; a size inside a sector | both |
| guards | a template loses a sign; projection misses an earlier event | both |
| lazy values | overlapping separators; weights of a counter; a variable assigned in one branch of a loop | all |
| restarts | an extension shows old bytes; a rename replaces a full directory; members ignore marks | all |
| relaxed graph | a rename's destination is no conflict; an unordered sync forces a write | neither |
| counting | a cube ignores its negative literals; a sample's equations are dropped | the first |

The audit detected none of the three survivors in exploration and templates, on 60 jobs of a night and 12 readers. Whether they
change a verdict of those jobs was not measured. The audit cannot see an omitted execution. Each of the six survivors now has a test that fails with it.

## What it showed

The tests of the relaxed graph wrote at most three bytes at a time. Longer and overlapping writes showed two real false passes; see
`relaxed-graph.md`.

Reads of one server order the marks of their ranks, so a check of that order could pass falsely in a phase without disk calls. Such a
workload now has a relaxed graph, and a dictated schedule holds a rank at its first mark beyond the cut, not only at its next change or
sync. The two rank orders would add executions to passing jobs, so they are recorded only where no complete graph exists.

In seed 77120146 of `TestCausalOracleMatchesSurvivorSearch` the naive reference was wrong, and the oracle right. A rename was lost although
it happened before a surviving `create`. The reference required a name for a file only if its creation was among the survivors, and that
creation raced with the rename. Any durable placement now requires one, as `docs/verdicts.md` says.
