# A failed write of the cached revocations was never repeated

Status: current. Found by a model testing the client library.

## Symptom

A member was removed while the cache of a client without the topology section failed writes. The disk recovered, and the
client's next process connected to the removed member.

## Cause

After an error, the cache wrote only its snapshot again, not `revocations` or `permitted-sections`.

## Fix

Those files are retried every 5 s and at a clean exit, and `cache_error` lasts until they are written. No cost.

## Test

`test_failed_write_of_the_revocations_is_repeated` in
`tests/integration/test_library_cache_files.py`.
