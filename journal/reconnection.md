# The cost of a reconnection

Status: current. Commit: 85c5eef.

## Problem

In the first demo, on a machine that was busy with builds, 16,000 subscribers took 37 s to become current after a full
restart. The target is 64,000 in 10 s. A profile showed 6 ms of subscriber CPU per connection, 72% of it in libcrypto.

## Options

One TLS 1.3 handshake in memory with OpenSSL 3.0, mean of 300, one run each. Runs on that machine varied by half.

| Handshake | Subscriber, us | Relay, us |
| --- | --- | --- |
| The host's default groups (P-384 first), P-256 certificate | 2,841 | 2,356 |
| **X25519, P-256 certificate** (two runs) | **623; 889** | **244; 355** |
| P-256 key exchange | 962 | 454 |
| X25519, Ed25519 certificate | 1,118 | 415 |
| X25519, without verifying the chain | 758 | 351 |
| X25519, resumed from a ticket | 328 | 370 |

The first guess was OpenSSL 3.0's slow certificate parser. The first microbenchmark could not reproduce the cost, because
it named its group; the product did not, and inherited the preference for P-384 from that host's `openssl.cnf`.

## Choice

`TlsContext` orders the groups itself, X25519 first. This overrides the host's list, as the product already does for
cipher suites. Resumption would halve the subscriber's cost again but saves the relay nothing, and real subscribers have
their own CPUs; it would also need ticket keys that members share and keep across restarts.
