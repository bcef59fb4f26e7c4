# An input replaced the failure of its sibling

Found by the independent test of the promises before 298be44.

- **Showed:** ocean/save.star failed, land/save.star had the same check, and `wait --batch` exited with 0. One of them had had a syntax error, or land
  had been replaced by a third.
- **Cause:** any path without a current job was taken for a moved file. The ledger never learned that a command had named both paths.
- **Fix:** if a command names several files with one name, valid or not, each has its path below their common directory. That stays with later
  submissions of the path, and a move must keep it. A second checkout of both therefore still replaces both, each its own.
- **Failed first:** sending that path only with the file's own submission. The independent test of this fix gave both files a syntax error, or omitted one.
  Such a command now begins with one request that marks the jobs of all its paths, also those that had another relative path.
- **Rejected:** deleting the rule for moved files. The manual of 0f8e7ff promises it, and a job that checks out into a new directory depends on it.
  So two files with one name and one check that no command has named together still count as one moved file, with a note on standard error.
- **Cost:** ledger version 5. Such a file that moves and is submitted alone no longer replaces its job.
- **Tests:** `TestInputReplacesNoSiblingWithItsNameAndCheck` has six sequences. `TestInputAtAFormerPathKeepsItsFailedSibling` now submits
  the relative paths, as the client does.
