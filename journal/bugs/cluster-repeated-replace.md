# Emptied replacements replace again after a restore

Found by the independent test of the fixes to replacements.

- **Showed:** a restore undid two replacements, whose directories were removed. They booted with `--replace` still in their units, before the two intact
  coordinators, and evicted both. A job that the third had missed was gone.
- **Cause:** `--replace` takes effect at each start with an empty directory, so two slots lost their disks at once.
- **Fix:** see [replacement through the log](cluster-replacement-through-the-log.md).
- **Test:** the case `operations/04-emptied-replacements-replace-again`.
