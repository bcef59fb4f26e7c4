# A `Save` in `restart` could not read its own file

- **Found by:** the independent test of changed builds at 76ef93c.
- **Symptom:** `File.ReadAt` failed the audit, and `Client.GetSize` made every state unexplorable.
- **Cause:** the simulated session served neither, and indexed its paths with the zero entry of an open file.
- **Fix:** it serves both. A request for an entry that it has not made goes to the servers.
- **Test:** `TestVerdictOfAChangedBuild`; case `builds/library-read-in-restart-fails-the-audit`.
