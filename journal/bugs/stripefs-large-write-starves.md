# A large write on a slow link starved beside renames of directories

- **Found by:** the independent test of stripefs at 06353c12 (`large-write-starves`). It was a regression of dcef30b6.
- **Symptom:** a write of 32 MiB at 100 Mbit/s had sent 848 MiB after 70 s, while another job renamed an unrelated directory once per second.
- **Cause:** each resend of a late write had all its data, and the priority of a starved client ended after 2 s, before the resend had arrived.
- **Fix:** two independent parts. Every send is still checked, so neither affects what the request of a dead client can do.
  - The storage server retains the message of a late write, and the resend has only a header. After a restart, ten minutes, or 2 GiB of later messages, it asks for the data again.
  - The priority doubles up to ten minutes, the time for which a client waits for a server. A resend within the priority is not late. So it doubles only after a longer
    round trip, and each client with round trips below that maximum ends its call.
- **Failed attempts:** none.
- **Cost:** up to 2 GiB of memory on a storage server, which it frees at its first request after the expiry. A client that dies with priority suspends the conflicting requests of one server for less than twice its
  earlier round trips. Each starved call of a slow client suspends them for a few round trips.
- **Test:** `TestLateWriteSendsItsDataOnce`; `TestCallEndsDespiteContinuousConflicts` with round trips of 5 s.
