# The ranges of a sector could use opposite orders under `causal`

- **Found by:** `TestCausalOracleMatchesSurvivorSearch`, seeds 97051040, 97052783 and 97054186, among about 54,000.
- **Symptom:** rank 1 writes A to bytes 0 to 2 and then B to the rest of the sector, and a later call makes both durable. Rank 0's write C covers the
  sector and races with both. The sector held A and the rest of C, and passed. That needs C before A and B before C, although A is before B.
- **Cause:** the ranges were related only by happens-before, and not by the order of racing calls that the content implies.
- **Fix:** the sector is one observation. Its candidates are intervals of down-closed sets, which `stripefs/oracle/sector_orders.go` finds by
  selecting a writer per range and breaking cycles. It replaces the propagation between ranges.
- **Failed first:** a choice per range exceeded the budget where 16 ranks write equal bytes. Ranges with equal writers are now one.
- **Tests:** `TestCausalOracleRequiresOneOrderPerSector`, and `TestCausalDataRacesMatchEnumeratedLinearizations`. On 2,000 random races and 2,000 other
  workloads, no verdict differed from the enumeration and none was undecided.
