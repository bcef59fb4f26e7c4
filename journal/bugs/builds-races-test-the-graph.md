# A narrow footprint removed schedules in silence

- **Found by:** the independent test of changed builds at 76ef93c.
- **Symptom:** after `opLookup` also returned the size, a race on that size was `PASSED`, although the job had recorded the failing order.
- **Cause:** the races, which do not depend on footprints, were judged only for the file system's layer.
- **Fix:** each race also gets a short exploration of the higher layers, and is retained if it fails while the first execution does not. That stops
  once the search or a race has shown a failure of the program.
- **Cost:** up to about a second per race. A job whose search is deferred, and whose only failure needs a race, repeats its search before it judges
  the races in order.
- **Test:** `TestVerdictOfAChangedBuild`; case `builds/narrow-footprint-is-not-detected`.
