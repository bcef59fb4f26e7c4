# The masked search ran a loop over a rejected count

Left open by [commands-masked-search-step-limit.md](commands-masked-search-step-limit.md).

- **Showed:** two writes took 90,000 runs and 11 core-seconds.
- **Cause:** past the `fail`, a loop over 2^32 indexes started an `expect` per iteration up to the step limit, in the exploration and on each witness.
- **Fix:** in that search, a loop without `break` or `return` over more than 2^24 computed indexes reaches its limit before the first iteration. It could not
  have ended. The job takes 0.5 core-seconds.
- **Cost:** a failure inside such a loop is not reported for those states. As before, `coverage` lists the finding as one that can hide others.
- **Test:** `commands/masked-search-runs-rejected-loop`.
