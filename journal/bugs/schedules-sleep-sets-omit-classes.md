# Sleep sets omitted classes

- **Found by:** the independent test of schedules at 76ef93c.
- **Symptom:** races with the length of a listing were `PASSED`, and `BOUNDED` omitted schedules within its bound.
- **Cause:** a sleep set assumes that a footprint does not depend on the order. A count needed an addition only because of a later removal, with
  which it did not race. A merged `mkdir` hid its increment, by which the other ones are numbered. An idle iteration of several reads woke no rank.
- **Fix:** such a count races with the changes in both directions. A `mkdir` is not merged if its counter has a reader and another increment. All
  reads of an idle iteration but the last wake the ranks that conflict with them.
- **Cost:** more classes for a count of a directory that both grows and shrinks in one phase.
- **Test:** `TestSearchHasTheCrashesAndErrorsOfAllInterleavings`; the cases `listing-count-orders-the-reader-after-the-writer`,
  `merged-mkdir-hides-a-race-with-a-listing-count`, `bounded-omits-a-schedule-with-one-preemption` and `bounded-never-preempts-inside-a-wait`.
