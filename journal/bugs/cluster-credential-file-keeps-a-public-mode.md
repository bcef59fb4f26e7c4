# A new private key kept the mode 0644 of the file that it replaced

- **Found by:** the independent test of the cluster at 1c6f4ab2, by reading.
- **Symptom:** a credential that was written over an empty or copied file was readable by all users. 76ef93c always wrote 0600.
- **Cause:** `writePrivateFile` kept any mode, so that a renewal by root locks out no node.
- **Fix:** a mode that admits all users becomes 0600. One such as 0640 is deliberate, and stays.
- **Cost:** a node that could read its file only as one of all users needs to own it, or to be in its group.
- **Test:** `TestReplacementIsNotReadableByAllUsers`.
