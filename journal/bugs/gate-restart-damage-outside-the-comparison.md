# An accepted risk covered further damage by `restart`

- **Found by:** the independent test of the gate at a51e94e2.
- **Symptom:** `ACCEPTED` and `known` for a `restart` with a new bug, after one crash.

| case, in `reports` | cause | fix |
|---|---|---|
| `accepted-risk-covers-restart-that-damages-and-fails` | a failure of `restart` has no reference crash, so its files were not compared | it is compared with the next passing crash |
| `accepted-risk-covers-directory-that-restart-changes` | only regular files had digests | each directory that `restart` creates or removes is tested with its contents. The files of a finding stay regular files |
| `accepted-risk-covers-damage-that-a-later-state-checks` | each compared crash preceded the mark from which the check requires the file | each is also extended, by events and then by persist nodes, while it still fails |

- **Argument:** each compared state is a failing crash of the job, and a comparison can only add rules.
- **Limits:** the states are samples. A file that the check requires only between the early and the late crash is missed. An extension tries 128 sets of each kind.
  Pairs of crashes have none of the three fixes.
- **Cost:** up to twice as many images for a failing script with `restart`.
