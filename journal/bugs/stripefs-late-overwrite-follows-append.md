# The late overwrite of a killed job ran after another job's append

- **Found by:** the independent test of clients at b8e0d463.
- **Symptom:** the start of a file changed after another job had appended to it and synced it.
- **Cause:** only a truncate counted as a change of the size. The reply to a write listed only the writers of the same bytes.
- **Fix:** the reply to a write that has raised the size lists all unfinished writers of the file and their storage servers. The client tells those before it returns.
- **Cost:** one more round trip for such a write, and one for each write that it makes late. After a kill inside a write, each append to that file has the first, until the file is removed or `recover` runs.
  The reply has a new field; no stored format changes.
- **Test:** `TestLateWriteHasNoEffectAfterOtherWrite`.
