# The finding of a failed read named a later call, and had no rule

- **Found by:** the independent test of the gate at a51e94e2.
- **Symptom:** a disk error failed `read_file`, and its handler emptied a file. The title named a later `mkdir` with an ordinary `EEXIST`, and the assumptions were `none`.
- **Cause:** a trace has no calls for `read_file`, `size`, `exists` and `list_dir`, so the first failed call after the fault stood for the read.
- **Fix:** if the request with the disk error belongs to such a read, and the script receives an error from it, the mark of the fault has the read's name and path.
  The finding names that read, and has the rule `read_file PATH does not fail`.
- **Rejected:** a call for each failed read. It would add events, and so change the counts and the histories of the oracles.
- **Cost:** these findings have new IDs.
- **Test:** `reports/failed-read-is-blamed-on-a-later-call`.
