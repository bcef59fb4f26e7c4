# A checkpoint library that writes in blocks was `BOUNDED`, and lost its latent findings

- **Found by:** the independent test of builds at e6d85558 (`library-that-writes-in-blocks-never-passes`).
- **Symptom:** the correct library never passed, and one without an `fsync_dir` passed `--fail-on latent`.
- **Cause:** the contract graph judges a step's data only if it is stored verbatim, and that needed one write with all of it.
- **Fix:** adjacent writes in ascending order count as one. They leave the same bytes in the same file, which is all that the users of `isVerbatim` assume.
- **Cost:** one comparison per write. Blocks in another order stay `BOUNDED`.
- **Test:** the case.
