# A removed or emptied reference file counted as a fix

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** a checker compares sizes with reference files. After one of those was removed or emptied, the unchanged bug was `fixed`.
- **Cause:** since e608d82, `checker_files` had only opened and executed files, because hashing at each `stat` was slow.
- **Fix:** any other lookup of a local file records its name and size.
- **Still open:** names that the checker only lists (`clients/listed-reference-change-is-fixed`). Python lists the directory of each module, so hashing
  listings would make a fix `unverified` after any new file in a checkout.
- **Test:** case `clients/reference-listing-change-is-fixed`.
