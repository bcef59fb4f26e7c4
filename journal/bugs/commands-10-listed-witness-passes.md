# Listed witness passes

Found by an independent test at 0f8e7ff. The witness of a listed failed state passed.

- Cause: The listing dropped the restart.
- Fix: The state of such a finding is listed with its whole witness.
- Cost: None.
- Test: `test/cases/testdata/commands/states-witness-of-second-crash-passes`.
