# A reworded end of a long message counted as a fix

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** a checker searches the output for `checkpoint saved`. After those words had changed beyond byte 80 of a write, the unchanged bug was `fixed`.
- **Cause:** `marks_hash` covered the labels, which are cut to 80 bytes. The checker receives the whole output.
- **Fix:** it also covers the whole text of each mark whose label is cut.
- **Cost:** an earlier baseline of a program with such output gives `unverified`.
- **Test:** case `clients/long-mark-change-is-fixed`.
