# The record set, the epoch hash and the message format

Status: current. Commit: 7493a94.

These were decided by reasoning before any part was built, because every part depends on them. No alternative was
measured.

## Epoch hash

Every subscriber verifies every epoch, at a cost that must follow the delta.

| Option | Cost per write | State | Drawback |
| --- | --- | --- | --- |
| Hash chain over deltas | 1 SHA-256 | 32 bytes | Covers the history, not the contents: a snapshot cannot be verified |
| Merkle tree | About 17 SHA-256 at 85,000 records | A tree in every client | Every client must build the same tree shape |
| Sum of record hashes modulo 2^256, per section | 2 SHA-256 | 32 bytes per section | Someone who chooses many records can construct a collision |

The sum was chosen. The hash is there to expose bugs and corruption; TLS authenticates the source.

## Record set

Clients hand out immutable maps, and relays encode a snapshot while epochs continue, so a copy must be cheap. Copying a
`std::map` of 85,000 records 20 times per second is not. Debian 12 does not package immer, so `RecordSet` is a
copy-on-write B+ tree of about 170 lines. It never merges nodes, which costs at worst one leaf per record.

## Messages

Record values are FlatBuffers, because the module reads them in place and FlatBuffers compiles to WebAssembly. Messages
are built, queued and changed, which its object API makes clumsy. MessagePack was the first choice, but Debian's
package requires Boost 1.74, which conflicts with 1.81. Messages are Protocol Buffers (lite runtime).

A proto3 `string` that holds invalid UTF-8 fails to parse, which would turn one bad error message into a log entry that
no replica can read. All text that a caller or the module controls is therefore `bytes`.
