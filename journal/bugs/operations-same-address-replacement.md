# A replacement at the same address kept the member ID

- **Found by:** the independent test of operations at 76ef93c.
- **Symptom:** its credential with the next ID was refused, and the old machine's stayed valid.
- **Cause:** an empty coordinator at a member's address was always that member.
- **Fix:** it requests the next generation if its credential has the next ID, or if `--replace` names its own address.
- **Test:** case `operations/same-address-replacement-keeps-its-id`.
