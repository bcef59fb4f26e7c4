# A racing removal explained a lost file under `causal`

- **Found by:** `TestCausalOracleMatchesSurvivorSearch`, seeds 97013416 and 97015230. They fail at bccd09f and d993e7a too.
- **Symptom:** a state passed in which a file had no name, although a call after its creation had survived.
- **Cause:** `object.removals` has each call that can remove a name to which the file is ever renamed. An `unlink` that
  races with that rename explained the absence even if the rename had not started. The naive reading is right.
- **Fix:** `checkRacingRemoval` requires that the removal and the placement at its name can both survive. It runs only under
  `causal`, for objects with such a race.
- **Test:** `TestRacingRemovalRequiresSurvivingRename`. With its script and `--contract causal --seed 3 --executions 1`, 405 of 822
  states fail, and 403 did before. 4,000 seeds from 97012000 agree with the naive reading. So do 2,000 workloads of racing
  creations, renames and unlinks, of which one disagreed before.
- **Cost:** three workloads whose 3 or 6 ranks rename to one name have the same counts, and take 1.1 to 1.3 s with either build (one run each).
- **Not changed:** `checkExistence` uses the same list under the other contracts. No seed has shown a wrong verdict there.
