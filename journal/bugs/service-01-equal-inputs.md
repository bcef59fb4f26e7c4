# Fixing one of two equal scripts made the batch pass

Found by the independent test of the service's fixes. Equal inputs share a job, which had one path, so a fix at either path replaced it.

A job now lists its submissions by path and session, and is replaced when none is current. The list takes the place of `later_sessions`
in the unreleased ledger version 4.

Tests: `TestJobOfEqualInputsIsReplacedOnlyAtAllItsPaths`, `TestMovedInputIsReplacedAtItsNewPath`.
