# Refusing the copies of running stripefs servers

## Problem
Three known bugs lost synced data: a copy that a second command completed, a copy of all 12 running servers that overlapped a removal, and a late write
behind a firewall that refuses connections. Each came from a guess. The revision guessed from a copy's content that it was consistent, and a client
guessed from `ECONNREFUSED` that a server had ended.

## Copies
| option | result |
|---|---|
| more rules on the content | none is complete: a copy that lacks both names of a renamed file equals a server that was killed after an unsynced `unlink` |
| refuse each directory whose server was not stopped | a killed server could not start |
| **refuse it unless it is the original** | chosen. A start stores the inode number and creation time of `/format` in an attribute, and a stop or `recover` clears it. No copying program can set either |

The device number is left out, because it can change at a boot. The rule costs one sync per start and per stop.

### What the rule does not replace
The aim was to delete the detection, about 1,050 lines, whose counts double the time of a synced append (56 to 126 ms with syncs of 20 ms). The rule does not permit that.

| part | is still needed for |
|---|---|
| sync counts | an atomic snapshot of one running server. A volume that is rolled back keeps every inode number and time, so only another server's record tells it from a kill |
| generations, acceptance, `/lost+found` | an earlier copy of a stopped server |
| revisions | a copy that begins before the stop and reads `/format` after it |

Only the count of each `rename` has gone, which saves two syncs per `rename`. The counts could go if the manual stopped promising that a snapshot is refused.

### What no program can tell apart
- A copy that has the `/format` and the revision of the stopped server, and one data file of an earlier pass, equals a stopped server whose client has written those bytes. stripefs stores no checksums.
- A copy that is written over the server's own `/format`, with the same counts, equals that server after a kill.

A second reader accepts the latter, but not the former: a server could store a checksum of each file when it stops. So that one stays a known issue.

## The firewall
| option | cost |
|---|---|
| **wait for the server, whatever the error** | chosen. While a write is unfinished, a `rename` of its file or of a directory waits for a storage server that is down, as it already did for a paused one |
| let a storage server treat each write as late after T without a reply to its client, and wait 3 T after a refusal | a client with a round trip above T never completes a write, and safety would depend on clocks |

This undoes bugs/stripefs-rename-waits-for-storage-server.md on purpose: a failure may cost time, but not synced data.
