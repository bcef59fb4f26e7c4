# One disk of an abandoned history stopped the cluster

Found by the independent test of the service's fixes. A leader turned its callers away if any coordinator reported a later term. Raft ignores a
disk that a restore has abandoned, so no other leader was elected.

A later term now deposes a leader only if no majority supports it.

Test: `TestLaterTermOfAMinorityDeposesNoLeader`.
