# A preimage in a later callback left states unexplorable

Found by the independent test of the cluster at 0f8e7ff. `io.for_each` was UNKNOWN where the plain loop passed.

**Cause.** A task knows only the preimages that its own unit has computed so far.

**Fix.** A callback with one unknown checksum leaves its undecided states to the sequential task. Many unknown values are the data of a
trailer, and stay with the callback.

**Cost.** Each such unit evaluates the whole check. A callback with two or more unknown checksums still depends on the order.

**Test.** The reader `preimage-in-later-callback`.
