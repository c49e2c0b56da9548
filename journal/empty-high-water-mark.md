# An empty high-water mark counted as epoch 0

Status: current. Found by a model testing the client library.

## Symptom

The mark of a client that had always used an agent was truncated. After its restart it took epoch 3 from a lagging
member, although it had seen epoch 8.

## Cause

A new mark was an empty file, so an empty one was distrusted only beside a snapshot, which such a client does not have.

## Fix

A new mark gets a record of epoch 0 at once, and every empty file is unknown. Cost: one `fsync` moves from the first
epoch to the first start.

## Test

`EmptyMarkIsUnknownEvenWithoutASnapshot` in `tests/unit/client/map_cache_test.cc`.
