# A worker's file size limit passes a broken script

Found by the independent test of the cluster at 298be44.

- **Showed:** under `ulimit -f`, `io.attempt` received the machine's `EFBIG`. The script took its error path and passed, and later jobs reused that pass.
- **Cause:** a local disk listed the errors of the machine, and took all others for results of the call.
- **Fix:** it lists the errors that arguments and content cause. Any other voids the recording or the replay.
- **Cost:** none.
- **Test:** `operations/04-file-size-limit-passes-a-broken-script`.
