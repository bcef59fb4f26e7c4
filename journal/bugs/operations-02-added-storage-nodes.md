# Older storage nodes never learned of added ones

Found by the independent test of the operator's tools at 0f8e7ff. Healthy jobs ended with "blob not found". Each node served the list
of its own credential, and a worker adopted the first answer.

Every node now asks the coordinators each second, and uses the union of their lists. The leader's list alone would shrink whenever a coordinator
that has not restarted yet takes over. A client lists the nodes again before it reports a missing blob.

Cost: one small request per node, coordinator and second. Test: `TestAddedStorageNodesReachAllNodesAndClients`.
