# Accepted rules lacked an assumption of another schedule

The rules of a missing barrier were "create atomic with write" and "create before COMMIT". They exclude every failure, so the
contract graph added none. With another seed, the finding also assumed "write before COMMIT", and was not accepted: rules match
one at a time. Sixteen retained executions had hidden that in short workloads.

A job with several ranks now lists that consequence too. Combining rules while matching was rejected, because it would accept the
write in a changed script that has no such create. Leaving atomic rules out of the proof did not help: the search derived them again.
