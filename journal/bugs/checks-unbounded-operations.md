# Some operations of a check had no limit

- **Found by:** the independent test of checks at 76ef93c.
- **Symptom:** `set.difference` and `json.encode` of a long range never ended, a format that repeats an operand exhausted the memory, and `json.decode` of
  20,000,000 brackets overflowed the stack.
- **Cause:** the lists of limited operations lacked these, and the JSON library ran before the validation that bounds the depth.
- **Fix:** they have the documented limits. A deep text is invalid without a call of the library.
- **Open:** `%=` with a dict still counts each value once, however many `%(key)s` repeat it.
- **Test:** `TestOversizedResultIsUnexplorableWithItsLine`; cases `checks/set-method-on-a-long-range-never-ends` and `repeated-format-operand-exhausts-memory`.
