# An accepted risk covers three more mistakes

Found by an independent test of e3184c9. Each gave status 0. The tests are in `test/cases/testdata/commands`.

- `accepted-restart-covers-other-flag`: the ID omitted the globals of `restart`. It now has those with a Boolean or a lambda.
  Numbers stay out, because sizes and rank counts must not change an ID, so `accepted-restart-covers-numeric-flag` is open.
- `accepted-early-rename-covers-payload`: later writes to the renamed file did not count as overtaken. Such IDs change once.
- `masked-bug-in-shared-helper-is-fixed`: an equal line made a failure a consequence of a known one. The path pattern must now be equal too.
