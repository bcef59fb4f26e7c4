# A request never runs between two timers

Found by the independent test of the core at 0f8e7ff.

- **Showed:** a server that empties its log before it syncs its table passed.
- **Cause:** every policy fired the timers in the order of their deadlines.
- **Fix:** one more execution fires only the latest timer after each request. Firing all in reverse order was not enough: the short one then repaired the damage before the commit.
- **Test:** `TestLongTimerFiresBeforeShortTimer` in `sdk/record`, and `core/04` in `test/cases`.
