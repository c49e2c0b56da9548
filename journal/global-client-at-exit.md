# A client in a global variable crashed at exit

Status: current. Found by a model testing the client library.

## Symptom

217 of 220 programs whose `Client` was owned by a global variable ended with SIGSEGV when `main` returned.

## Cause

OpenSSL registers its cleanup with `atexit` at its first use, so that ran before the global's destructor, which then
encrypted the closing alert.

## Fix

When it is loaded, the library initializes OpenSSL with `OPENSSL_INIT_NO_ATEXIT`. That also protects the thread of a
client that is never destroyed. Cost: OpenSSL does not free its memory at exit, unless the application calls
`OPENSSL_cleanup`.

## Test

`test_client_in_a_global_variable_is_destroyed_at_exit` in `tests/integration/test_library_process.py`.
