# The shipped Zarr and netCDF checks skipped data

- **Found by:** the independent test of the clients at 0f8e7ff.
- **Symptom:** a lost partial chunk passed, as did a netCDF file without records; a changed attribute failed in the untouched initial file.
- **Cause:** partial chunks were never read, and the header was compared only as a part of record 0 of `/.final`.
- **Fix:** a partial chunk must have its rows, or if compressed be the initial or the final one. The fixed part is checked without records
  too, and may be the initial one before the first save.
- **Still open:** a script has no intermediate versions, so a second rewrite of a compressed partial chunk or of the header gives a finding.
- **Tried:** comparing the header only after the last save. The correct program passes, but so does one whose first saved header is zeros. A right check needs the
  intermediate files (cases `tracing/second-header-rewrite`, `tracing/second-chunk-rewrite`).
- **Test:** the case `tracing/science-checks`.
