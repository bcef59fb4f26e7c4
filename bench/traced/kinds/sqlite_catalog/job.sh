# Correct: each field is synced before a transaction adds it to an SQLite catalog. With synchronous=EXTRA, the removal of the
# rollback journal is durable before the line.
# Bug: with synchronous=OFF, a power loss loses a reported transaction.
