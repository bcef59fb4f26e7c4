# A delayed request destroyed what another job had synced since

- **Found by:** the independent test of stripefs at 76ef93c.
- **Symptom:** the first copy of a resent `unlink` ran after the call had returned `ENOENT`. A write, `unlink`, `rename` or `truncate` of a killed
  client that was still in transit did the same.
- **Cause:** the reply cache omitted requests that had changed nothing, and a server could not tell whether the sender of a request was still alive.
- **Fix:** the cache keeps the answer to each request that can change a file, errors too. Each request names the last reply that its client has from
  the server. If another client has changed the name or size since, or has written over the announced write, the server asks for the request again,
  which a dead client never sends.
- **Cost:** one more round trip for a refused `unlink`, `create` or `mkdir`, and one for each conflict that a request meets.
  stripefs-late-request-without-conflict.md describes why it cannot starve.
- **Test:** `TestDelayedCopiesOfRequestsHaveNoEffect`, `TestCallOfKilledClientDestroysNoLaterFile`; case
  `stripefs/delayed-duplicate-of-refused-call-executes`.
