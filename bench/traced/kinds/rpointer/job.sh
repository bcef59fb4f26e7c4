# Correct: the restart file and its name are durable before a synced temporary file replaces rpointer.atm, and the previous
# restart file is removed only after that rename is durable.
# Bug: rpointer.atm is rewritten in place, so a kill between its truncation and its write leaves it empty.
