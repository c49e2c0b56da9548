# The agent's local protocol

Status: current. Commit: 397ba42.

## Problem

A subscriber must trust a map that it does not verify, from a process that it has not started. A barrier must know what
`get_map()` can return without waking anyone, and a mapping cannot be taken back from a fenced subscriber.
These choices were made by argument; the costs are in [host-agent.md](host-agent.md).

## Authenticating the agent

| Option | Why not |
| --- | --- |
| The socket's owner or `SO_PEERCRED` | Says nothing about the cluster, and user namespaces hide the id |
| The agent's key in the map | The map comes from the agent |
| A certificate for each agent | Needs the CA's key for every new host |
| TLS on the socket | Descriptors bypass it, so a process in between keeps copies |
| **A credential that a relay signs** | Chosen. It needs only `ca.pem` |

A signature over two challenges can still be forwarded by a process that listens elsewhere, which then substitutes its
own descriptors. Both signatures therefore cover the socket file's device and inode, which bind mounts preserve. The
library connects through `/proc/self/fd`, so the file that it inspected is the one that it reaches.

## Changing generations

`get_map()` could fetch the new descriptors itself when it sees a retired header, and a paused daemon would then never
delay a barrier. But it would do I/O under a lock, and a paused reader's socket would pin every generation. So the event
loop maps them and answers, one generation at a time. Until it answers, a daemon counts for its old generation's last
epoch.

Two cases are easy to miss. A subscriber can close its socket and keep its mapping, so the agent remembers every reader
of the current generation, connected or not. And an agent that resumes after a hang can see a barrier before it sees
that a daemon has left, so it polls the socket before it reports, and the library closes before its last read.

## What went wrong

- The agent first admitted 16,384 subscribers, but a relay disconnects one that reports over 4,096.
- A test assumed that only fences change the generation. The first record of an empty section does too.
- Epoch events first carried keys without values, until the C interface exposed a delta's values.
