# The advice denies that a sync helps in a pipeline of ranks

Found by the independent test of the engine at d993e7a. Open; no fix was attempted.

- **Showed:** each rank polls for the previous rank's marker and creates its own. The verdict is right, but the advice says "No sync or barrier helps",
  although an `fsync_dir` of the previous rank's directory makes the script pass.
- **Probable cause:** both calls are at one line, and no tested fix syncs another rank's directory.
- **Also reported:** a tested fix can say "after `if ...:`" for a line that `fix_edits` inserts after the whole block.
- **Test:** `commands/advice-denies-a-sync`, which is expected to fail.
