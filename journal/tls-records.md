# TLS state per connection

Status: current. Commit: 0101ea2.

## Problem

With one OpenSSL session per subscriber, relays held 2,240 MiB for 64,000 connections and spent 22% of their time in
OpenSSL. Each write touches a session that has left the CPU caches since the last round.

## Options

Three alternating runs each, 64,000 subscribers, one write per 50 ms, steal below 0.2 cores. Both saturate the machine.

| Option | Relay memory, MiB | Time in OpenSSL | Relay cores | p99, ms |
| --- | --- | --- | --- | --- |
| `SSL_write` with released buffers | 2,240 | 22% | 17.2, 17.3, 17.4 | 660, 561, 823 |
| **Keep only the traffic keys after the handshake** | 1,196 | 10% | 16.7, 15.3, 15.7 | 495, 310, 310 |

Kernel TLS would also free the session, but the test kernel lacks it.

## Cost

We own 170 lines of record framing and key updates; the handshake and the ciphers remain OpenSSL's. The code supports
one cipher suite, and gets the secrets from the key log callback. Tests run it against OpenSSL in both roles.

Three duties of a record layer were overlooked at first, because no subscriber of ours needed them: delivering the data
that arrives together with close_notify, sending alerts, and honouring a `max_fragment_length` that OpenSSL had accepted
in the handshake. An error that follows data is now returned by the next read; `shutdown(SHUT_RD)` keeps the descriptor
readable, so that callers need no second path.
