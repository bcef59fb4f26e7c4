# Equal extensions of a file ran in one order

One of 5,000 scripts of the race reference passed although it fails. Two ranks extend one file to the same size.

An extension was an update, and a later one to the same size was a read. That read raced with the update, and the search reversed
the race. The first rank was then asleep with its update, which commutes with the other rank's, so it never woke, and the execution
ended as redundant. Merged writes hide the gap, unless a failure that is not reproduced makes the search exact.

Commuting accesses must leave each other's footprints as they are. An extension that raises the size is now a write of its own
size, so extensions to different sizes still commute.
