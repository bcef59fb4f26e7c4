# Reads in `restart` had another error than the real client

Found by the independent test of the cluster at 0f8e7ff. `io.attempt(io.read_file, "/file/name")` returned "no such file or directory", and
a broken script passed.

**Cause.** Both the view and the lazy evaluator resolved a path below a file to an absent node.

**Fix.** Both return ENOTDIR.

**Cost.** One more query per missing file.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `read_below_file`, `list_below_file`.
