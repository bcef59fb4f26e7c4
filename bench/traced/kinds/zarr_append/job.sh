# Correct: the store makes each key durable by fsync and rename, and xarray consolidates the metadata after the chunks.
# Bug: the default store renames each key without an fsync, so .zmetadata can be empty, or count a step whose chunk is lost.
