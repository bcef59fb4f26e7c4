# Each race interprets the script again

Found by the cases `cluster/06` and `cluster/12`, whose job no longer ended in time. It was never released.

- **Showed:** a script that computes before it writes took 25 core-seconds instead of 4.
- **Cause:** further executions repeat the logged calls of the first. Once the races had units of their own, no first execution preceded them, so nothing was logged.
- **Fix:** the first race of a round logs its calls too.
- **Test:** `TestRacesOfOneUnitShareOneInterpretation`.
