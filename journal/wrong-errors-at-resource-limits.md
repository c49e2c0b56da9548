# Wrong errors at resource limits, and an empty key file

Status: current. Found by a model testing the client library.

## Symptom

With few free descriptors or without a thread, `Client`'s constructor threw `std::system_error` or `invalid_argument`.
A `save_file` that could not write left an empty file, so its retry threw `already_exists`.

## Cause

Some system errors were not converted, and others were caught with the errors of the configuration. The file that
reserves the key's name was not removed.

## Fix

The constructor reports a lack of descriptors, threads or kernel memory as `io_error`, and a failed save removes its
file. No cost. A crash during the save can still leave the empty file.

## Test

The tests of the constructor and of the save in `tests/integration/test_library_limits.py`.
