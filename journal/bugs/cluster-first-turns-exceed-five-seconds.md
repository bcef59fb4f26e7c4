# On one slot, waits around first turns exceed 5 s (open)

- **Found by:** the independent test of the cluster at aadcd304. b8e0d463 has both waits too.

## Behind first turns

- **Symptom:** after a long unit of her own, ada waits about 8 s behind the first turns of five others.
- **Cause:** the bound of 4.25 s in `selectVictim` applies to one lease, whatever the claimant has already waited.
- **Failed attempt:** subtract the claimant's earlier wait from that bound. The wait is then within 5 s, but each of seven developers with units of 4 s
  loses a first turn, and `TestDevelopersWithEquallyLongUnitsDoNotPreemptEachOther` fails. During a first turn, the scheduler cannot tell the two cases apart.
- **Test:** `TestWaitBehindFirstTurnsIsBoundedAfterALongUnit`, an expected failure.

## For a first turn

- **Symptom:** a first job waits 16 s during the fourth turn of another developer's long unit.
- **Cause:** `isProtected` keeps the doubled turn of the oldest unit against every claimant.
- **Not tried:** an exception for first turns. A stopped unit starts again, so arrivals of new developers could keep it from finishing.
- **Test:** `TestFirstTurnDoesNotWaitForADoubledTurn`, an expected failure.
