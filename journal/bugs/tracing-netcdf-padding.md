# The netCDF check failed a correct NC_NOFILL program

- **Found by:** the independent test of the clients at 96954ca.
- **Symptom:** a synced file was reported as too short.
- **Cause:** the check compared the last padding, which the library writes only when it closes the file.
- **Fix:** the check omits it.
- **Test:** case `tracing/science-checks`.
