# Submitted code reached files through descriptors

- **Found by:** the independent test of libraries at 76ef93c.
- **Symptom:** a checker changed the mode of `crashcut`, read a credential that the worker had inherited as a descriptor, and exceeded both limits
  with files without a name.
- **Cause:** mounts and Landlock do not affect what is already open, and the monitors saw only named files and mapped pages.
- **Fix:** a sandbox executes its own program, and reopens `/dev/null`, on read-only mounts, and passes on no inherited descriptor. The monitor of
  space adds the open files without a name, and a process cannot hide them with `PR_SET_DUMPABLE`.
- **Test:** cases `libraries/checker-changes-the-mode-of-crashcut`, `checker-reads-an-inherited-descriptor` and `unlinked-files-evade-the-limits`;
  `TestInheritedDescriptorIsClosed`, `TestOwnProgramAndStandardInputAreOnReadOnlyMounts`, `TestLimitsAbortTheCommand`.
