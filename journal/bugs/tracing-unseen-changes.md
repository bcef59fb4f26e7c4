# Five kinds of change that the tracer missed or misplaced

- **Found by:** a review of the ptrace tracer against open(2), openat2(2), chroot(2) and mmap(2), with one small C program for each suspicion.
- **Symptom:** `PASSED`, or `BOUNDED` without the finding. The comparison with the final files sees nothing if a later write covers the missed change.

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| `openat2` with `RESOLVE_IN_ROOT` and `O_TRUNC` | the walk began at the tracer's root | it begins at the descriptor | `TestCallsBecomeEvents` |
| `chroot`, a bind mount | the same; the manual excluded them, but nothing refused them | refused | `TestChangeOfTheRootOrTheMountsIsAnError` |
| a write through a hard link outside the traced directories | only paths decide what is traced | the open is refused | `TestUntracedChangeAndFailedCommandAreErrors` |
| a store to a mapping that is reverted before the next call | only a changed page bounded the verdict | a writable mapping does | `TestRevertedStoreToAMappingBoundsTheVerdict` |
| another thread moves the file position of a held write | the call was decoded again only after a new record | it is after every delay | `TestHeldWriteUsesThePositionAtItsRelease` |

Still covered only by that comparison: a descriptor of such a hard link that the program inherits, and the writes of an untraced process.
