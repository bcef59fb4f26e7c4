# Links to the page

The token was random and part of every URL, so a link failed after a restart and gave away its owner's access.

| option | result |
| --- | --- |
| a cookie | rejected: browsers send it to every port of the host |
| no token, only the user ID of the connecting socket | rejected: a forwarded port would be open to all users at its other end |
| a constant token in the browser's local storage, a constant port, and routes in the fragment | chosen |

Another local user could serve that port while the command is not running, and read the token. The command therefore also rejects
other users' connections.

`crashcut web` was a proxy that tried each coordinator for 20 s, so an outage showed old data for 50 s. It now builds the views itself with
the ordinary client. With all coordinators paused, the notice appeared after 2.4 s (one run).

A resubmission replaces a job only if the path or the check is the same, and the settings too. By name alone, another seed or an
unrelated file could have hidden a failure.
