# A regression in `/so4` is `known` after a finding in `/so2`

Found by the independent test of the clients at 96954ca.

- **Showed:** the new finding had another ID, title and file, and the mark `known`.
- **Cause:** findings with different IDs were compared by base names without digits, although an ID keeps constant numbers.
- **Fix:** they are compared by exact base names.
- **Cost:** a job that both changes its ID and adds ranks is marked `new`.
- **Test:** `commands/08-other-numbered-file-is-known` in `test/cases`.
