# A flipped bit in a worker's cache ended a job or changed its findings

Found by the independent test of disk faults at 0f8e7ff. The cache trusted a file's size and time for 60 s. That shortcut is deleted: each
unit hashes each blob that it uses, once.

Cost: one XXH3 pass per unit over its target and trace. Test: `TestCacheDetectsDamageThatKeepsSizeAndTime`.
