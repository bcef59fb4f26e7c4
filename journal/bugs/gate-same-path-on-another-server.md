# A rule covered the same path on another server

- **Found by:** the independent test of traced programs at dda5e7df.
- **Symptom:** with two `--server` directories, the accepted loss of `/state` on `cache` covered that of `/state` on `primary`, also with `--fail-on new`.
- **Cause:** such a path is relative to its server, and the rule omitted the server.
- **Fix:** in a trace with several servers and without client calls, each change in a rule has `on SERVER`.
- **Cost:** none. An earlier rule has no server, and so still covers all.
- **Test:** `clients/rule-covers-the-same-path-on-another-server`.
