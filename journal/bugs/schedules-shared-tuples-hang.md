# A tuple with shared elements hung the search at a barrier

- **Found by:** the review of the code at 76ef93c.
- **Symptom:** 40 nested tuples that each hold the previous one twice had no verdict, and memory grew without bound.
- **Cause:** the encoding of a rank's state expanded each occurrence of a tuple.
- **Fix:** a tuple is encoded as the hash of its elements, which the encoder remembers by address.
- **Test:** the case `barrier-state-of-shared-tuples-is-exponential`.
