# A retry whose request id was trimmed is applied again

Status: open limit. Raised by a model reviewing the documents.

## Symptom

After `retained_results` later results of the same principal, a retry gets a new `log_index` and is applied again. The
manual also read as if 2 GiB of command bodies displaced request ids.

## Cause

The second part was only the manual's wording: `retained_command_bytes` trims bodies, and a retry is compared with a hash
in its result. The first part follows from request ids being arbitrary text.

## Why there is no fix

A bounded store has the same contents after two different sets of ids, once there are enough. For an id in only one of
them, it must either apply a retry again or refuse a new command. A Bloom filter of trimmed ids chooses the latter, and ends
up refusing everything. Ids that carry their age would let the leader refuse old ones, but every client would have to
change. An operator who needs a longer window raises `retained_results`, and a command with `if_version` is safe at any age.

## Tests

`tests/integration/test_request_id_retention.py` shows both parts, the first as an expected failure.
