# Two replacements of an abandoned history took over

Found by the independent test of the fixes to membership.

- **Showed:** a restore undid two replacements, whose machines started again. When a coordinator later started alone with an empty disk, the three served
  the abandoned history, and the intact ones exited as replaced.
- **Cause:** the restored group sends nothing to those addresses, so they never learned of it.
- **Fix:** a replacement that has joined and has no leader asks its peers for the members after a quorum read. A majority once accepted it, so if that list lacks it,
  it has been replaced or abandoned. It writes `DIR/ledger/excluded` and refuses to start from then on. Its ledger stays intact.
- **Failed first:** asking only at a start. The independent test of this fix kept one replacement running through the restore.
- **Still failed:** replacements that kept a leader, or never reached the restored cluster: see [replacement through the log](cluster-replacement-through-the-log.md).
- **Cost:** such a replacement asks its peers up to ten times a second while it has no leader.
- **Tests:** `TestEmptyDiskDiscoversNoReplacementOfAnAbandonedHistory`, and the cases `operations/01-two-abandoned-replacements` and
  `operations/abandoned-replacements-without-contact`.
