# A Go program cannot save more than 1 GiB per rank

Found by the independent test of the fixes to stripefs after 298be44.

- **Showed:** `Save` of 1,100 MiB failed with "exceeds the limit", although each server got only 110 MiB.
- **Cause:** a rank relays all requests of an exchange, and the data of a call, to its launcher in one message.
- **Fix:** a request above the limit travels in parts.
- **Cost:** none for smaller requests, whose encoding is unchanged.
- **Test:** `ledger/04-go-program-cannot-save-over-1-gib`.
