# The library declared the `keep` of a Go program

This is the remainder of bug-executions-09-keep-of-the-caller.md. A `Save` that lowered `keep` before its declaration passed.

- Cause: a Go program calls `Save` directly, so only the library sees the argument.
- Fix: `save-later` calls `Save` with one more than the declared `keep` and with 1, and compares the declarations with its own arguments. That shows any
  bound, constant or offset. It cannot show a change of one other value, which is like a change of the data before its declaration.
- Cost: two more steps in that scenario, without second crashes, and only for Go programs.
- Test: `TestLibraryThatChangesTheKeepOfAGoProgramFails`.
