# A batch beyond the admission limit cannot be resumed

Found by reading the code at 0f8e7ff.

- **Showed:** `resume --batch` of more than `--maximum-developer-jobs` was refused on every attempt.
- **Cause:** a resumption was all or nothing. It also resumed replaced jobs.
- **Fix:** the current jobs of a batch are resumed up to the limit, and the refusal says to repeat the command.
- **Cost:** Jobs that are named by ID are still all or nothing.
- **Test:** `TestBatchBeyondTheAdmissionLimitIsResumedInParts`.
