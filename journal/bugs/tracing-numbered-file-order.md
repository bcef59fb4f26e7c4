# An accepted loss of so4.nc accepted that of so2.nc after the two were swapped

- **Found by:** the independent test of traced programs at 2ac666b.
- **Symptom:** status 0 after the program's list of files was reordered, so that another one was unsynced.
- **Cause:** the hash of a program's calls numbered paths by their first use, and a finding's ID has no digits.
- **Fix:** the hash also has the position of each path among those that differ from it only in digits, and of each new name.
- **Rejected:** the names themselves. A date or a process ID in one would need a new entry every night.
- **Second cause:** a process's exit closed its files in the order of a Go map. The hash of one program therefore varied with `--stripefs`, and the bug
  showed only in some runs. Files are now closed in ascending order.
- **Cost:** the `workload_hash` of traced and Go programs changes.
- **Test:** `TestWorkloadHashCoversTheOrderOfNumberedFiles`, `TestFilesAreClosedInTheOrderOfTheirDescriptors`.
