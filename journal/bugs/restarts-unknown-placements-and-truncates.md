# Two placements of `restart` are never recorded, and a partial truncate is never refuted

- **Found by:** the independent test of restarts at 2440e3f7. 76ef93c has the same verdicts. The causes come from reading the code.
- **Fix of the placements:** if the earlier plans reproduce nothing, `reproduceCube` derives further ones, in which a write has the server of its first stripe and each
  new directory is a free variable. A plan only selects a recorded execution, so it cannot give a false finding. That costs up to three more executions per open suspect.
- **Open:** a failure that needs a later stripe of one write (`restarts/write-across-stripes-is-unknown`, from the independent test of checks at c820c9e5).
  `locateStripe` places the whole write by the offset of its call, whichever sectors are lost. No fix was tried.
- **Open:** the truncate, whose case is expected to fail. A fix needs a new guarantee that each build is tested for, and none was tried.

| case in `restarts` | symptom | cause |
| --- | --- | --- |
| `different-stripes-are-unknown` | A `restart` that writes stripe 1 of one file and then stripe 0 of another is `UNKNOWN` on `ext4-journal`. The same calls in `run` are `FAILED`. | `classIndex.addRestart` locates a write by its file, without its stripe. The files already start on different servers, so no other placement is recorded. |
| `new-directory-apart-from-two-is-unknown` | A failure that needs two old directories on one metadata server, and one that `restart` makes on the other, is `UNKNOWN`. In `run` it is `FAILED`. | `classIndex.addRestart` drops each change in a directory that `restart` has made, so no constraint puts the old directories together. |
| `truncate-of-two-sectors-is-unknown` | A correct `run` or `restart` that truncates two sectors of one stripe is `UNKNOWN` if its check rejects a file with only the first one cleared. | `OrdersTruncate` permits that state in the contract graph. stripefs trims a chunk atomically, but declares no such guarantee. |
