# Correct: the restart takes the newest checkpoint whose CRC-32 is right, and the previous one is removed only after the new one is durable.
# Bug: the previous checkpoint is removed first, so a power loss can leave only a torn one.
declaration='--checksummed=checkpoint.*.npz'
