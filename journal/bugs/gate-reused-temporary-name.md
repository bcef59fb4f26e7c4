# A rule covered another file with the same temporary name

- **Found by:** the independent test of traced programs at dda5e7df.
- **Symptom:** a program renamed `tmp` to `state`, and then another `tmp` to `log`. The accepted loss of `log` covered that of `state`, and the title named the wrong file.
- **Cause:** the final name of a file was the last target of its path, and the rules memoized it by that path.
- **Fix:** the search ends when the path is created again after a rename. The memo also has the number of earlier renames of the path and its directories.
- **Cost:** the rules of a program that reuses a temporary name for several final names need `accept` again, and its findings can have new IDs.
- **Test:** `clients/rule-names-another-file-of-a-temporary-name`.
