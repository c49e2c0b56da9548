# Name resolution

Status: current. Commit: a053b10.

## Problem

Asio resolves on one hidden thread per event loop, with `getaddrinfo`, and a queued lookup cannot be cancelled. The 2 s
timeout of a connection included the wait in that queue. With the first of two name servers silent, each lookup took
5 s, so no connection ever opened. With only a dead member's name timing out, its retries filled the queue, with the
same result. The library called `getaddrinfo` on the thread that delivers epochs.

## Options

| Option | For | Against |
| --- | --- | --- |
| A `getaddrinfo` thread per name | Uses NSS (mDNS, LDAP, `myhostname`) | A host program may want no thread; `fork` during a lookup copies glibc's held locks; a silent first server still costs 5 s per lookup |
| `getaddrinfo_a` | In glibc | Threads inside, at most 20 at once |
| libunbound | Validates DNSSEC | Its asynchronous mode starts a thread or a process; no search domains |
| **c-ares** | No thread, descriptors for any loop, our own timeouts; curl and gRPC use it | Only `/etc/hosts` and DNS |

The first three were judged from their documented behaviour and not built. The Python REST client does use a thread per
name, because it depends only on the standard library.

## Details that mattered

- **One query per family.** `ares_getaddrinfo(AF_UNSPEC)` waits for both answers, so a firewall that drops AAAA queries
  would delay every first connection by the whole timeout. With separate queries, a name that has only an IPv4 line in
  `/etc/hosts` would get its IPv6 address from DNS, unlike with glibc. The hosts file is therefore asked first, for both.
- **A channel per query.** c-ares 1.18 reads `resolv.conf` only when a channel is created, and does not remember which
  server is silent. A 200 ms first timeout makes the second point cheap.
- **NXDOMAIN keeps the old addresses.** The certificate authenticates the peer, so a stale address costs one failed
  handshake, while a damaged zone would cost the quorum.
- **The interface is a connector, not a resolver.** The first sketch returned addresses, and both the event loop and the
  library would have repeated the racing of addresses. `Connector` returns a connected socket, and hides c-ares's sockets
  and all timers behind one epoll descriptor.
- **Fork.** An epoll instance is shared with a child, so a destructor that ran there would remove the parent's
  registrations. `Poller` compares process ids. `TlsSocket` does too, since close_notify from a child would end the
  parent's connection.

## Result

`tests/integration/test_names.py` sets glibc's timeout to 30 s, so any blocking lookup fails a test.
