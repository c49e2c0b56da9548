# The library wrote log lines to the application's standard output

Status: current. Found by a model testing the client library.

## Symptom

A change of `ca.pem` put `certificate_reloaded` into the application's output, and a malformed deny list added a line
every second.

## Cause

The TLS context, which the servers share with the library, used spdlog's default logger.

## Fix

It logs only in a process that enables that, as `clustermapd` does. No cost.

## Test

`test_library_writes_nothing_to_standard_output` in `tests/integration/test_library_process.py`.
