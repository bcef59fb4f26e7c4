# Parts of the checkpoint contract were omitted for a changed library

- **Found by:** the independent test of changed builds at 76ef93c.
- **Symptom:** four broken libraries were `PASSED`: one retained too few steps, one never pruned late steps, one resumed an interrupted step by the
  size of its files, and the `Restore` of one needed a name that another placement loses.
- **Cause:** the oracle found `keep` only in a direct child of `Save`; no representative of `save-later` came after the third step; `save-again`
  always changed the size; and on the contract graph a comparison of the extent replaced `Restore`.
- **Fix:** a call belongs to the step of any ancestor, and a script records its own `keep` if the library does not. A Go program without it has a
  limit. The end of the last `Save` is a representative. The scenario `save-same-size` is new. On the contract graph, `Restore` and `Step.ReadData`
  run wherever the extent is intact. The retry of a failed `Save` no longer drops the retention of the earlier steps.
- **Cost:** one more scenario without second crashes, and one read of each restored extent per class.
- **Test:** `TestVerdictOfAChangedBuild`; cases `builds/retention-is-dropped-without-a-direct-declaration`, `builds/recorded-save-need-not-prune`,
  `builds/save-again-never-repeats-the-size` and `builds/restore-is-not-run-in-other-placements`.
