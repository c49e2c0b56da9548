# A lack of memory during the first connection ended the application

Status: current. Found by a model testing the client library.

## Symptom

A C application filled its heap for 0.5 s during the library's first connection. Of 1,536 processes, 11 or 12 crashed or
stayed stale after the memory was back.

## Cause

- A link stored its socket before it resized the table of links, so its destructor wrote out of bounds.
- OpenSSL 3.0 registers all algorithms of an operation at the first fetch, and does not repeat that after a failed
  allocation. Every later handshake then failed as `unsupported`.
- glibc aborts if it lacks memory to register the destructor of a `thread_local` variable.
- From reading: the results of `SSL_set1_host`, `SSL_set_ex_data` and the choice of ciphers were ignored. A failure of
  the first left a handshake without the check of the host. `std::getline` could end the deny list early, and a failed
  constructor leaked its socket.

## Fix

The table is resized first. The client's constructor fetches a KDF, a MAC and a decoder. Per-thread objects use
`pthread_setspecific`, which reports a failure, and the library is linked with `nodelete` for their destructors. The
results are checked. The delivery path has no new allocation or system call.

## What remains

With a replaced `malloc`, an exception in the resolver's socket callback or in `DescriptorQueue::receive_bytes` leaks
descriptors.

## Test

`test_first_connection_survives_failed_allocations` in `tests/integration/test_library_allocation_failures.py` fails each
call of `calloc` and `new`, and every 20th of `malloc`. It showed the first three causes. One run with every call of
`malloc`, 2,605 for a direct connection and 3,471 for an agent, had no failure after the fix.
