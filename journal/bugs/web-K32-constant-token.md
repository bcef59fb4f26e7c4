# Another local user could obtain the token of `crashcut web`

The review of 0f8e7ff listed it. The token was constant, and an open page sends it to whoever serves the port. A user who took the port between
two runs could use it later through a forwarded port.

The check of the connecting user did not close that gap even locally: it read only the kernel's IPv4 sockets, and admitted an IPv6 socket
with a mapped address as unlisted.

Each run now has a random token, and the check reads both tables. A host name per run would also keep a script that the other user has left in the
browser from reading the next token, but links would then work for nobody else. That remains open.

Cost: the printed URL must be opened after each start. `TestLivePageInBrowser` used to require that the old token survives a restart, and now
requires that it does not. `TestOwnerOfIPv6SocketIsFound` covers the check.
