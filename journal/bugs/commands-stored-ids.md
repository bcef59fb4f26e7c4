# Stored IDs match another finding, or none

Found by an independent test of e3184c9, with baselines and acceptance files of 36b1068 and 0f8e7ff.

- Showed: An entry for one write accepted another. Other entries got no replacement, and an unchanged bug was `new`.
- Cause: The position among equal lines was hashed like the earlier position among all lines. `former_id` stood for two releases.
- Fix: A nonzero position has its own encoding. `former_id` is the ID of 36b1068, and `engine4_id` that of 0f8e7ff.
- Cost: An optional field in findings. The ID of a repeated line changes once.
- Tests, in `test/cases/testdata/commands`: `old-id-accepts-another-write`, `baseline-of-36b1068-no-longer-matches`,
  `traced-id-has-no-replacement`, `docstring-id-has-no-replacement`.
