# A library could misdeclare one `keep` of a Go program

A known issue of 96954ca. A library that replaced `keep=3` by 4 passed.

- Cause: a Go program calls `Save` directly, so its trace has only the declared value. `save-later` tested that value plus 1, and 1.
- Fix: it also tests each smaller value that would have pruned a step.
- Open: a library that replaces only 9 by 1. Nothing but the library sees the argument, and any larger integer could have been it.
- Cost: one `Save` per such value in each representative of `save-later`; none up to `keep=2`.
- Test: `TestLibraryThatMisdeclaresOneKeepFails`, whose second half is expected to fail.
