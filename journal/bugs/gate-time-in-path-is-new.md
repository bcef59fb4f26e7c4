# A time in a file name made a known finding new

- **Found by:** the independent test of the gate after 76ef93c.
- **Symptom:** an unchanged traced program was `new` if a name had a time with separators, or a hash before `_`.
- **Cause:** the pattern of volatile parts had no time, and an underscore is no word boundary.
- **Fix:** a time that follows a date or has colons becomes `{#}`, and an underscore ends a hash. Other short numbers stay literal, because they can name different files.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `TestStablePatternsMatchOnlyOtherRuns`, and the case `clients/time-in-a-path-makes-known-finding-new`.
