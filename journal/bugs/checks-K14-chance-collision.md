# A chance collision was a finding

Found by the independent test of the cluster at 0f8e7ff. A correct script with 35 unsynced sectors failed in 48 states.

**Cause.** The exact solver returns all solutions, and among 2^35 mixtures some match by chance.

**Fix.** Beyond rank 14, a feasible solution that only the solver finds leaves the comparison to enumeration, unless it is the only one and
a writer has computed that checksum at that length. Refusing infeasible solutions too made a correct rewrite of 20 sectors unexplorable.

**Cost.** Such a job is UNKNOWN. So is one whose literal CRC belongs to a mixture of more than about 15 unsynced sectors.

**Test.** `TestChanceCollisionIsNoFailure`.
