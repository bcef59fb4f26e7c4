# The late write, `create`, move or `rmdir` of a killed job ignored a conflict

- **Found by:** the independent test of stripefs at 5f93bed4.
- **Symptom:** a late write replaced bytes that another job had synced after the kill. A late `create` restored a removed name. A late move or `rmdir` changed a renamed directory.
- **Cause:** a write learned the overlapping writers only in its announcement, and so missed later ones. `isLate` exempted a `create`, and each request under locks, which do not cover ancestors.
- **Fix:** the reply that ends a write lists the overlapping writers again, and the client sends the new ones to its storage servers before it returns. So each write that was announced
  before another has returned is late for it. A `create` or `mkdir` of an absent name, and the first change of a move or `rmdir`, are checked as an `unlink` is.
- **Cost:** one round trip after each such conflict. No disk call changes.
- **Test:** `stripefs/late_conflict_test.go`.
