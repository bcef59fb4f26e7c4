# A path of over 4,095 bytes was a finding of the unchanged build

- **Found by:** the independent test of the gate at 1fd20f83. It came with the scenario `processes-workload` (34cc46d0).
- **Symptom:** a correct script whose `rename` makes such a path was `FAILED`, by a panic of that scenario.
- **Cause:** the model has no object for a path that no call can name, but the walks of the tree expected one for each child.
- **Fix:** `compareTree` and `syncTree` end at such a path. Its name is still compared in the listing of its parent.
- **Test:** `builds/overlong-path-is-a-finding-of-stripefs`.
