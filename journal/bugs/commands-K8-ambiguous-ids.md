# An accepted risk covers another bug with the same ID

Found by the independent tests of 0f8e7ff and e3184c9 (K8, a numeric flag of `restart`, a commit one step early), and by reading
(a Go program's `Restart`, a deleted barrier). Each gave status 0.

- **Cause:** an ID must survive rebuilds and seeds, so it omits most of a program. Every omitted part can hold another bug.
- **Fix:** an ID accepts a finding only if it describes the mistake. Otherwise the entry must name an `Acceptance ID`, which matches
  the same code or the same damage. That applies below the application, to a compiled `Restart` unless a sync is missing, and to an early
  call that damages a file which its ID does not name, or that nothing repairs. Two omissions went into the ID instead: all constants of
  `restart`, and the calls of other ranks that an early call does not wait for.
- **What failed:** listing the calls of the other ranks gave one missing barrier three IDs, because a race ends ranks early. The early rank's own
  calls now stand for them. Three parts of 16 bits were too short; each now has 48.
- **Not built:** a behavior of the storage system in the ID. Which server skips a sync is invariant under seeds only by name, and which
  stripe only by position, so no one hash has both. Hashing all of `run` would void an entry when another bug of the script is fixed.
- **Cost:** entries for the lower layers must be replaced once, and again when both the build and the failing states change. Any constant
  that `restart` reads, except `ranks`, changes its IDs: 12 of the night's broken forms now change an ID with their size, where 10 did.
  About 50 of 218 scripts changed an ID; all but ten have a `restart`. Findings gain the optional field `is_ambiguous`.
- **Tests:** `commands/two-storage-bugs`, `commands/accepted-restart-covers-numeric` and `commands/accepted-early-commit-covers-next` in
  `test/cases`; `TestAcceptedEarlyCallCoversNoFurtherDamage`, `TestBoundAcceptanceNeedsTheSameCodeOrTheSameDamage`,
  `TestOnlyAMissingSyncIsUnambiguousBesideACompiledRestart`.
