# An interrupted `wait` printed a batch name with control characters

- **Found by:** the independent test of libraries at 76ef93c.
- **Symptom:** another developer's name for a batch could act on the terminal, and the printed command selected the wrong batch.
- **Cause:** the name was quoted for a shell only, and the owner was omitted.
- **Fix:** the command names the owner, and lists the job IDs instead of a name that needs escapes.
- **Test:** case `libraries/batch-name-reaches-the-terminal-unescaped`.
