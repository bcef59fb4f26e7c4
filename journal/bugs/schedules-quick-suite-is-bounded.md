# The quick suite was `BOUNDED` on the unchanged build

- **Found by:** the measurement of the suite's cost at fb3678f6. It was a regression since 76ef93c.
- **Symptom:** `names-race11-466` exceeded the run budget. So did two ranks that create one file and write three stripes, and a poll for five stripes.
- **Cause:** each reordering of requests kept those of its execution, needed or not, and repeated the search of the whole phase. A poll also
  reordered requests that only an earlier idle iteration had observed.
- **Fix:** `required_orders.go` runs one execution per reversed race that ascending requests do not permit. An earlier idle iteration observes nothing.
- **Failed attempt:** a search of the whole phase for each necessary set of orders. Three stripes took 2,828 executions.
- **Cost:** the suite's race takes 132 executions in place of 3,588, three stripes 480 in place of over 12,000, and the poll 185 in place of over 12,000.
  Four stripes take about 3,300, and stay `BOUNDED`.
- **Test:** `required_orders_test.go`; the case `schedules/equal-striped-writes-are-bounded`.

## Why no order of conflicts is omitted

Order the steps by their conflicts and their program, with the requests of an exchange concurrent. For a race of p and a later q, the *reversal*
is all steps that do not happen after p, and then q. Let a set of executions contain an extension of each reversal of each of its members.

Claim: if it extends a prefix C, it has all extensions of C. By induction from the longest C, it has all extensions of some C.p. Let q be another
step that can follow C. If q commutes with p, then C.p.q extends C.q. Otherwise an extension of C.p.q has the race of p and q, whose reversal is
C.X.q. Each last step of X commutes with q, or races with it and is reversed in turn. So the set extends C.q, and has all its extensions.

The search with ascending requests is complete for those, so it extends each reversal that has a topological order with ascending requests.
That order must put q after each step that it may conflict with once p is absent; the first version missed that, and the test found it in 1 of 4,500 programs.
Any other reversal is forced in one task, all of whose races are reversed again.

The claim needs steps that are enabled and determined by the conflicts alone. A phase with a wait, a timeout, a yield, a counter or merged requests
keeps the repeated search, as do the bounded search and exact classes. So does a forced task that meets one of those.
