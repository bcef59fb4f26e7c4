# `/.versions` lacked the synced contents of a file's other names

- **Found by:** the independent test of tracing at 76ef93c.
- **Symptom:** a correct program failed if the synced file had a second hard link.
- **Cause:** a trace names each call by the inode's first name, and a sync added a version only to that path.
- **Fix:** it adds one to each name of the file.
- **Test:** case `tracing/versions-omit-other-hard-links`.
