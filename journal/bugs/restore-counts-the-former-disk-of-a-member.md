# A restore counted the former disk of a member as an intact coordinator

- **Found by:** the independent test of the cluster after 7a3fd8e0.
- **Symptom:** from a member's former disk, one outdated coordinator and two without a ledger, `cluster restore` exited with 0 and omitted an acknowledged job.
- **Cause:** a ledger's owner was identified by slot, generation and address, which all disks of one member share.
- **Fix:** the incarnation and nonce must be the latest known too. A copy of a running coordinator's directory has even those, so there is also no majority if the damaged ledgers are as many as a majority.
- **Cost:** a damaged backup cannot be told from a damaged coordinator, so it counts toward that number, and can cause status 3 for a complete restore.
- **Test:** `TestFormerDisksAndCopiesDoNotCountTowardAMajority`, and case `operations/restore-counts-the-former-disk-of-a-member`.
