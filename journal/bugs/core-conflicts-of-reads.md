# A conflict that only a further execution has is not raced

Found by the independent test of the core at 96954ca.

- **Showed:** a read behind `if io.exists(...)` of a file that is rewritten in place passed. So did a reader of the latest step, which the writer prunes two steps later.
- **Cause:** an execution got races of its own only if its calls were new. `exists`, `size`, `list_dir` and `read_file` are no calls, and a role has no paths.
- **Fix:** a conflict between two lines that no earlier execution has also makes an execution a branch.
- **Cost:** see core-first-iteration-of-a-branch.md.
- **Test:** `TestBugsThatNeedAPlacementOrARaceAreFound/read_in_branch` and `/pruned_step` in `cmd/crashcut`.
