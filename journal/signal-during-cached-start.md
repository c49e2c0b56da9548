# A signal during a start disabled the cached map

Status: current. Found by a model testing the client library.

## Symptom

An agent that got SIGKILL, or a client that got SIGTERM, while it indexed its cached map had no map at any later start
of the outage.

## Cause

The mark `indexing` was set beforehand, so every exit counted as a crash on the map.

## Fix

The agent sets the mark from its handler of fatal signals. A library has no handlers, and may neither fork at every start
nor be ended twice by one map. It therefore defers SIGTERM, SIGINT and SIGHUP on its thread while it indexes, and needs
no mark for an epoch that the same code has indexed at an earlier start.

SIGKILL during the first start on an epoch still leaves the mark. A start that finds it now indexes the map in a forked
child, and uses it if the child survives. A further mark, `indexing/failed-trial`, records a crash of the child. It is
also set for the duration of `fork()`, so that a seccomp filter that answers by killing does so only once.

Cost: one small file, and one `fork()` and a second indexing at such a start. The map stays unused if `fork()` is
forbidden, or a second SIGKILL arrives during that call. `cache_error` then names the mark.

## Test

`test_cache_is_used_after_a_kill_during_its_first_start` and
`test_mark_of_an_interrupted_start_is_reported_or_ignored` in `tests/integration/test_library_resources.py`, and
`tests/unit/client/epoch_indexer_test.cc`.
