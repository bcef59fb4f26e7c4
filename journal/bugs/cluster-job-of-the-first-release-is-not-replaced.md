# A fix does not replace a job of 0a65bac (open)

Found by the independent test of the cluster at d993e7a. After the upgrade, a fixed script passed, and its batch still failed.

- **Cause:** that release stored neither the path nor the settings of an input.
- **Rejected:** to match such a job by its name alone. A pass with another model, seed or file would then hide its failure.
- **Upgrade step:** use a new batch name.
- **Test:** `TestJobOfTheFirstReleaseIsReplaced`, expected to fail.
