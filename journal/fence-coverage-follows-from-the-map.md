# A fence's coverage follows from the map

Status: current. It replaces the session check of [fencing a host or a site](fencing-a-host-or-a-site.md).

## Problem

`host fence --wait` exited with 0 while an instance on that host still wrote (A6, S20, S21). Release 0.6 trusted an assignment's host, and
looked for contradictions in the relays' session lists. A silent member, a truncated list and a paused instance all gave an empty list.

## Options

These were reasoned, and only the last was built.

| Option | Result |
| --- | --- |
| Fail while a member is silent or a list is truncated | An evacuation fails exactly when a site is lost, and an instance without a session is still missed |
| The proof of identity names the host, and daemons compare it | The strongest, but every daemon and library of 0.6 refuses such a proof |
| The controller stores each agent's address, and relays compare it | A write for each host through two tiers of relays. It only adds containers that lack the agent's directory |
| **Refuse an instance where it connects from another host, and read only the map** | Chosen |

An agent knows its host. A relay knows the addresses that daemons publish. That left the usual fallback: the agent is dead, and the
library connects directly. Remembering the host of the last greeting fails for a process that starts then, so the agent leaves its host's name in a
file beside its socket. The file can only restrict the process that reads it, so it needs no signature.

## What is left to the gateway

An agent of 0.6 admits a misplaced instance, and any agent has admitted one that gets a false host while it runs. Dropping the session check would
have turned their exit code from 10 into 0. The members' relays already tell every gateway when a client attaches or leaves, so that report now
has the agent's host if the map contradicts it. A gateway keeps the last 4,096. They can only fail a wait, and nobody waits for them. A gateway
that was down has missed them, so with an agent of 0.6 this is no proof.

## One scan for all requests

Each request scanned all clients on the thread that `/metrics` and the history share, from a queue without a limit (S31). One scan now answers every
request that arrived during the previous one, for all their scopes, on a thread of its own.

## The coverage comes before the barrier

The coverage reads the newest map, and the barrier waited for the fence's epoch. A revocation in between made the coverage true while a
daemon that held only the fence still admitted that client. `clustermapctl` now reads the coverage first and waits for its epoch. A barrier for a host or a
site also waits for the newest epoch, which makes a repetition in the old order right. Deciding the coverage inside the fence's command would
need no order, but an index of the unlocated writers and of each host's instances by site.

## What cannot be detected

In run A, an instance is assigned to X and runs there. In run B it runs on Y, which has no agent and no daemon, and connects from an
address that the map does not have. The relay gets the same hello from an unknown address in both, and must admit it in A. If Y has an agent, the runs differ, so the
[remaining cases](misplaced-instances-were-not-reported.md) are open bugs.
