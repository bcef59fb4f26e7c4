# A renewal replaced the link, the owner and the mode of a credential

- **Found by:** the independent test of operations and that of libraries at 76ef93c.
- **Symptom:** after a renewal by root, the worker could not read its file and expired. A renewal through a symbolic link left the real file
  unchanged.
- **Cause:** a new private file was renamed over the unresolved path.
- **Fix:** the path is resolved, and the new file gets the owner, group and mode of the old one.
- **Test:** cases `operations/renew-by-root-locks-out-the-node` and `libraries/renew-and-rotate-replace-a-symbolic-link`;
  `TestReplacementKeepsTheLinkAndTheMode`.
