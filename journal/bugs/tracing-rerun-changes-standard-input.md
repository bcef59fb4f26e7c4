# Reruns changed the user's file that is the standard input

- **Found by:** the independent test of traced programs at 76ef93c (`rerun-changes-the-file-of-standard-input`).
- **Symptom:** an attribute that each run increments was 3 instead of 1. The mode could change too, and the content through `/dev/stdin`.
- **Cause:** the file was reopened outside the sandbox, so its descriptor was on a writable mount.
- **Fix:** descriptor 0 is reopened inside the sandbox, like the other inherited descriptors, so the journal restores its initial state.
  A file that has no name, or is open for writing outside the traced directories, is copied for each rerun.
- **Test:** `TestRerunsDoNotChangeTheStandardInput`, and the case.
