# A worker with emptied directories stayed suspended

Found by the independent test of the cluster at 0f8e7ff. The cache directory and the scratch root were created only at the start. Each download
now creates the first, and each heartbeat the second, unless another user has taken its path. There is no notable cost.

Test: `TestRemovedDirectoriesAreCreatedAgain`.
