# A signal during a start disabled the cached map

Status: current for the agent, and partly open for the library. Found by a model testing the client library.

## Symptom

An agent that got SIGKILL, or a client that got SIGTERM, while it indexed its cached map had no map at any later start
of the outage.

## Cause

The mark `indexing` was set beforehand, so every exit counted as a crash on the map.

## Fix

The agent sets the mark from its handler of fatal signals. A library has no handlers, and may neither fork at its start
nor be ended twice by one map. It therefore defers SIGTERM, SIGINT and SIGHUP on its thread while it indexes, and needs
no mark for an epoch that the same code has indexed at an earlier start. SIGKILL during the first start on an epoch, or
a signal that another thread takes, still looks like a crash. `cache_error` then names the mark. Cost: one small file.

## Test

`test_mark_of_an_interrupted_start_is_reported_or_ignored` in `tests/integration/test_library_resources.py`, and
`tests/unit/client/epoch_indexer_test.cc`.
