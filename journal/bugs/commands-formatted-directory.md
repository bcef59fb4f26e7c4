# A `%s` in a checked directory blames a file with a similar name

Found by the independent test of f3ea904.

- **Showed:** under `ext4-writeback`, a check of `"%s/rank%d"` got `rank0.log` as its cause, which it never reads.
- **Cause:** 49ea4a2 let every field and number of a base name match any text, once the literal had a `%s` anywhere.
- **Fix:** only a `%s` or `{}` of the base name matches any text. It has no cost.
- **Test:** `commands/03-formatted-directory-blames-log` in `test/cases`.
