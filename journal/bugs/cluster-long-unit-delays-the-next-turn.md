# After one long unit, a developer waited three times as long for the next turn

- **Found by:** the independent test of the cluster at b8e0d463.
- **Symptom:** on one slot, after ada's unit of 23 s, bob's first turn lasted 52 s.
- **Cause:** a victim had to have run three times as long as the claimant's recent units, without a bound. That rule is meant for developers whose units are similarly long.
- **Fix:** beyond 4.25 s, a turn is extended only up to three times the recent units of its own developer too. Turns still grow, so a long unit finishes.
- **Failed first:** no minimum of 4.25 s. Each of seven developers with units of 4 s then lost a first turn.
- **Limit:** once both developers have had long units or turns, one waits for over 5 s. A stopped unit starts again, so a unit of over 5 s could otherwise never finish.
- **Test:** `TestLongUnitOfTheClaimantDoesNotExtendAFirstTurn`.
