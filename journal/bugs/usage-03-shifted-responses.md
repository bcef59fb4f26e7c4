# Responses shift by one after a server dies

Found by the independent test of plain use at 0f8e7ff.

- **Showed:** after one storage server was killed, reads from the others returned another file's data.
- **Cause:** `TCPNetwork.Exchange` returned at the first error and left the other responses unread.
- **Fix:** it reads every response, and closes each connection that has failed.
- **Cost:** the error waits for the slowest healthy server.
- **Test:** `TestResponsesMatchRequestsAfterServerKill` in `cmd/stripefs`.
