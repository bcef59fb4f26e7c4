# A build chose which calls a Go program had made

- **Found by:** the expected-failure test that the fix in builds-records-of-a-script.md left.
- **Symptom:** `PASSED` for a Go program on a build whose `Save` or `Session` skipped a call, changed its arguments or added a change, before `TraceCall`.
- **Cause:** the functions that a program calls were both the code under test and the source of the records.
- **Fix:** they are now entry points of one statement each, in the `entry_points.go` of `stripefs` and `checkpoint`. In a rank's own process they record the call as the interpreter
  does, and then run the former bodies, which are the methods of `sessionCalls`, `fileCalls` and `library`. `checkpoint.TraceSave` serves scripts and programs.
- **Limit:** the entry points are trusted, like the interpreter and `TraceCall`. A build that edits them can still misreport a call.
- **Rejected:** a test of the build on made-up calls misses each condition on a path or a history. Breakpoints in the program depend on the architecture and on inlining.
- **Cost:** one more copy of the data of each write and `Save` of a Go program, and one more look-up of a source line per call of a library.
- **Test:** `TestCallThatABuildChangesBeforeItsRecordFailsAGoProgram`.
