# A job that outlived the restore of all directories got a false `fsync`

- **Found by:** the independent test of stripefs at 5f93bed4.
- **Symptom:** its `fsync` succeeded without its bytes, even across `recover`. After the next restart, current directories were refused as copies.
- **Cause:** the incarnation is a counter, which the restore sets back and repeats. The servers then stored the job's sync counts of the abandoned history.
- **Fix:** each start has a random token, which the replicated tables of the metadata servers keep (`stripefs/start_token.go`). A server refuses a client whose last token is not among them,
  and ignores its counts and backup updates. A backup precedes a start, so it lacks the token of each later reply. A client adopts a token only when both metadata
  servers hold it, so no restart refuses it. A storage server has a metadata server verify a token that it does not know.
- **Rejected:** refusing a client whose count is ahead of the server's, because new jobs soon overtake it.
- **Cost:** one row for each start of a metadata server. After a restart, two round trips for a storage server's first request with an unknown token. Recordings have no tokens.
- **Test:** `stripefs/start_token_test.go`.
