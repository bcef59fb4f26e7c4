# The search delivered the stripes of a call in one order

- **Found by:** the independent test of schedules at 76ef93c.
- **Symptom:** a reader that trusts the trailer of a record was `PASSED` with five seeds, and `FAILED` with a sixth.
- **Cause:** the client sends all stripes at once, but the steps of a rank had the ascending order.
- **Fix:** if a block of another rank conflicts with a request, and only follows a later request of that exchange, the search repeats
  the phase with the two swapped. For a sync it first relaxes the class, and swaps them only to confirm a failure. Random schedules shuffle the requests.
- **Failed attempts:** comparing single steps. That finds all outcomes, but some with three preemptions in place of one.
  Swapping for every sync made two ranks that overwrite the same 10 stripes `UNKNOWN`.
- **Cost:** none without such a race. With one, a call of n stripes has up to 2^n orders per preemption.
- **Test:** `TestSearchHasTheCrashesAndErrorsOfAllInterleavings`; the case `stripes-arrive-out-of-order`.
