# The tracer dropped calls, or lost its reruns

- **Found by:** the independent test of tracing at 76ef93c.
- **Symptom and cause:** calls were dropped while an ancestor of a traced directory had another name, or through an inherited descriptor of an outside hard link, because they are located by path. A rename between two untraced directories crossed two overlays in a rerun. A rerun got an empty file for a pipe that the first run had read. A launcher's line was matched with a rank of another launcher.
- **Fix:** the first two are refused. The overlay starts at the common ancestor. A read from an inherited pipe or socket prevents the reruns, and the coverage says so. A launcher's lines belong to its descendants.
- **Cost:** the first run stops at each `read` if it inherits a readable pipe or socket above the standard error.
- **Test:** `TestChangeOfATracedRootIsRefused`, `TestLinkBetweenUntracedDirectoriesKeepsTheReruns`; in `tracing/`, the cases `renamed-parent-hides-calls`, `write-through-inherited-outer-link`, `rename-outside-prevents-reruns`, `rerun-without-piped-input-is-judged` and `line-moves-to-an-earlier-mpi-run`.
