# The fault test's proxy stalled links that no fault had cut

On a machine with a load of 95, `isolate-leader-from-workers` once took 18 s, with a limit of 5 s. All three coordinators lost each other at the moment
of the fault, which does not concern their links.

Once a filter is set, the proxy looks up the owner of each connection, and each lookup parsed the machine's whole TCP table. The size of that table
was not recorded then; it reached 12,000 lines five minutes later. With 60,000 idle sockets the fault took 7.3 s, and with 24,000 it took 3.7 s.

Concurrent lookups now share one listing that began after them: 3.6 s with 60,000 sockets. Each figure is from one run.
An older listing was tried first, but can hold a socket that has closed since, whose last bytes would then cross a partition.
No limit, fault, workload or seed has changed.
