# A subscriber at its descriptor limit ignored the deny list

Status: current. Found by a model testing the client library.

## Symptom

An application had no free descriptor when its relay's key was added to `denied_keys.txt`. It kept taking epochs from
that relay, and its status had no error.

## Cause

`EMFILE` was treated as a malformed file, so the process kept its previous list.

## Fix

After `EMFILE`, a thread leaves the process's descriptor table with `close_range(CLOSE_RANGE_UNSHARE)` and reads the
file. That applies to every role. A reserved descriptor would not do: another thread can take it, and the limit can be
lowered below it. If resources are lacking for the thread too, and the file's modification time has changed, a
subscriber closes its links to relays until it can read the file.

The cost is one thread per second while a process is at its limit and the file exists. In the second case the
subscriber is stale, even if the change names another key.

`ca.pem` had [the same bug](authorities-needed-a-descriptor.md).

## Test

The two tests of the deny list in `tests/integration/test_library_limits.py`.
