# A malformed deny list left a running subscriber without a source

Status: current. Found by a model testing delivery.

## Symptom

After a typo in `denied_keys.txt` and a restart of its agent, a subscriber neither attached again nor connected
directly.

## Cause

Only a TLS context kept its previous list. Each attachment read the file anew, and each direct connection built a new
context.

## Fix

The process keeps the last list that it read from each file, and both paths fall back to it. A new client still refuses
a malformed file. No cost.

## Test

`test_running_client_keeps_its_deny_list_if_the_file_turns_malformed` in `tests/integration/test_library_process.py`.
