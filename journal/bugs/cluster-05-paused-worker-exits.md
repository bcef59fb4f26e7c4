# A busy worker exited after a pause of over 210 s

Found by the independent test of the cluster at 0f8e7ff. The unit's timeout and the limit for an executor that ignores it expired together.
The limit now counts ticks, of which a pause costs one. It also covers both attempts of `Runner.Execute`, which could exceed it without any pause.

Cost: a hung executor stops its worker after 390 s instead of 210 s. Test: `TestPauseDoesNotCountAgainstTheExecutor`.
