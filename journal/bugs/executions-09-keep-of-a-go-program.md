# The library declared the `keep` of a Go program

This is the remainder of executions-09-keep-of-the-caller.md. A `Save` that lowered `keep` before its declaration passed.

- Cause: a Go program calls `Save` directly, so only the library sees the argument.
- Fix: `save-later` calls `Save` with one more than the declared `keep` and with 1, and compares the declarations with its own arguments. That shows any
  bound, constant or offset. It cannot show a change of one other value, which is like a change of the data before its declaration.
- On the way: the first fix skipped this for any trace with a script. Its independent test showed that a Go program can have one for `setup`.
- Cost: two more steps in that scenario, without second crashes.
- Test: `TestLibraryThatChangesTheKeepOfAGoProgramFails`.
