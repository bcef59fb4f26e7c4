# Short-lived credentials and rotation of the authority

## Problem

A worker's credential on a batch system lies on a shared file system, and was valid for ten years. Replacing the authority meant a restore.

## Renewal

| option | result |
| --- | --- |
| coordinators renew a worker's certificate on request | They would need a signing key, and a stolen credential would renew itself. Not built |
| the operator rewrites the file, and each process follows it | **Chosen.** It needs no protocol, and serves all roles and the rotation |

TLS checks a certificate only in the handshake, and a worker keeps one connection for days. So a server also checks the expiry and the
root on each request. It closes the connection instead of refusing, because the client may already have a renewal. A client does not
check a server again on an open connection. A renewal keeps the first serial number in its subject, or it would undo `revoke --serial`.

## Rotation

Signing the new root with the old one would save a step, but released authorities have a path length of 0. So there are three steps: trust
both, sign with the new, trust only the new. `TestOnlyConsecutiveStepsOfARotationAcceptEachOther` tries all 16 pairs.
