# `nodes wait` permitted a stop that halted the cluster

Found by the independent test of the operator's tools at 96954ca.

- **Showed:** the link between the followers was cut. `nodes wait` exited with 0, and the stop of the leader left no quorum.
- **Cause:** only the leader's links were tested.
- **Fix:** each node already asks all coordinators once a second. It is not ready while one does not answer.
- **Cost:** `nodes wait` can take a second longer.
- **Test:** `TestNodeWithoutALinkToACoordinatorIsNotReady`.
