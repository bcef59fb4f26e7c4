# Work on a restart was skipped, and the job had status 0

- **Found by:** the independent test of restarts, and the independent review, at 76ef93c.
- **Symptom:** broken scripts passed with `def restart(io, rank = 0)`, with an alias of `getattr`, and with an `io.read` of 2 GiB. A correct one was
  `UNKNOWN` if one rank took more than an equal share of the interpreter steps.
- **Cause:** a default value made `restart` one call. A scan of identifiers decided whether it has second crashes. A restart without a lazy form
  left only its recorded placement, under a bound that names schedules. A group of ranks reported its share of the steps as a limit.
- **Fix:** a parameter named `rank` gets the rank, and other forms that may mean it are refused. The pairs are always evaluated. Where the lazy evaluator gives up,
  the stock interpreter must show that `restart` changes nothing, or there is a limit. The other placements are a limit too. An exceeded share repeats the
  evaluation for all ranks. `io.read` of any length is lazy.
- **Cost:** a `restart` that only reads is evaluated once more.
- **Test:** `TestRestartIsCalledPerRankOrRefusedAsAmbiguous`, `TestPairsAreSkippedOnlyIfRestartChangesNothing`; cases `restarts/default-rank-parameter-restarts-one-rank`,
  `alias-of-getattr-skips-second-crashes` (also in `review`), `read-only-restart-drops-placements` and `step-share-of-a-rank-is-unknown`.
