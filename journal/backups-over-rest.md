# Backups over REST

**Problem.** A backup needed a login on a member and three `ssh` calls. Nothing scheduled one or noticed its absence.

## Who records the time

| Option | Why not |
| --- | --- |
| A file beside each member | Members disagree, and a replaced member forgets |
| The gateway, after the last byte | That byte is in a socket buffer. A client whose disk is full would suppress the warning every night |
| An attribute | An epoch for every subscriber, and the role would need to write attributes |
| **The client, by `backup.record` after its fsync** | Chosen. The cost is a second call for users of `curl` |

The record is in the system section, so it makes no epoch. Before the first one, the age is the generation's number, which
is the time of its creation. So a new cluster does not warn, and no second fact is needed.

## Streaming

The gateway runs the code of `clustermapd backup save` on one thread, and asks for a part only when the previous one is
sent. That code also decoded the whole map to verify its hash, which would have been one more copy of the map for each
download. The gateway skips that, and `backup inspect` and the restore still do it. Sharing memory with the gateway's own
records was the alternative, but that decoder fails when too many records differ.

## A wrong guess

A report said that refusals end without `close_notify`. The guess was unread input at `SSL_shutdown`, but all 36
combinations of TLS version, unread bytes and error ended correctly in release 0.5. The missing alert was the idle
timeout, which a client sees when it reads to the end after a refusal that keeps the connection, such as a 401.
