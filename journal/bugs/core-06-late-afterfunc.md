# A first `time.AfterFunc` after 32 requests is not refused

Left open by core-06-afterfunc-in-process.md.

- **Showed:** a server process that starts such a timer in its 33rd request was recorded without that work.
- **Cause:** only the first requests of each kind ran with the complete heap profile.
- **Fix:** a server process tracks all requests.
- **Open:** `StartInProcess` keeps its limit of 256, because the profile would slow the exploration in the same process.
- **Cost:** recording 25 night jobs takes 26.7 core-seconds instead of 26.5 (one run each).
- **Test:** `TestAfterFuncOfALateRequestIsRefused` in `sdk/record`.
