# The library ended its application when OpenSSL lacked memory

Status: current. Found by a model testing the client library.

## Symptom

An attached client near `RLIMIT_DATA` got SIGSEGV in `SSL_CTX_set_verify` when its agent stopped.

## Cause

The results of `SSL_CTX_new` and of other allocating functions were not checked.

## Fix

Each null result throws `std::bad_alloc`, which the library reports as `io_error` before it retries.

The library then survived, but did not recover: OpenSSL had loaded the CA certificate without its key, reported success,
and kept it. Loaded certificates are now checked. OpenSSL also never repeats a failed one-time initialization, so the
library runs those at its start. Cost: a few milliseconds at the start of an attached process.

## Test

`test_library_without_memory_for_a_direct_connection_recovers` in `tests/integration/test_library_resources.py`.
