# Recovery is exactly its phases

A target declared phases, which every state ran, and a `Recover` function, which production ran. A second search looked
for states on which the two differ. It sampled, and was `UNKNOWN` past 512 combinations of the function's own reads.

`Program.Recover` is now a method that runs the phases, so that search is deleted. stripefs's check of the disks, its
syncs and its mark became phases. Two seeded bugs that were reported as `incomplete recovery` now name their damage.

One difference remains. Recovery zeroes the rest of a page before a trim. As an ordinary write, that would read each
chunk's size, which has a result per sector. `Phase.ZeroesCutPages` makes it part of `Trim`: no read can observe it, and
second crashes record it.
