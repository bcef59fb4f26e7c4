# Extending truncates starve a read

Found by the independent test of stripefs at 077fce9.

- **Showed:** a 32 MiB read did not end while another rank kept extending the file. The fixes of usage/01 and 02 had caused this together.
- **Cause:** every truncate made the read start again.
- **Fix:** only one that lowers the size does.
- **Test:** `TestExtendingTruncatesDoNotRepeatRead` in `cmd/stripefs`.
