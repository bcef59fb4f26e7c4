# A slow link never delivered the report of a batch

Found by the independent test of the operations at 298be44.

- **Showed:** at 500 kbit/s, `wait --batch` of 300 jobs exited with 5 while bytes were arriving.
- **Cause:** an attempt had 20 s whatever its progress, and the probes and pings waited behind the response.
- **Fix:** each part of a response restarts the attempt's timeouts. Control connections use frames of 16 KiB, since only a whole frame counts as received.
- **Cost:** none measured. The tester's script passes at 200 kbit/s.
- **Test:** `TestCallLastsWhileItsResponseArrives`.
