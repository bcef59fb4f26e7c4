# Builds with different units had one engine version

- **Found by:** the independent test of operations at 76ef93c.
- **Symptom:** during a rolling upgrade, a broken build was `PASSED` in about half of its jobs.
- **Cause:** the units changed while `version.Engine` stayed 6. An earlier worker ignored the unknown field of a unit, and accepted a later target.
- **Fix:** the engine version is 7. A unit or a blob of one with an unknown field is refused, and so is a target with a later engine. A test compares
  the types that workers and targets exchange, and a sample of each suite family, with the description of the engine version, which is final once
  `release.LatestEngine` has reached it. A change of behavior with equal types still needs a manual raise.
- **Cost:** targets must be rebuilt, and no result of engine 6 is reused.
- **Test:** case `operations/mixed-workers-pass-a-broken-build`, `TestEngineMatchesItsVersion`, `TestUnitWithUnknownFieldIsRefused`.
