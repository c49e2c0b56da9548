# A retry whose request id was trimmed was applied again

Raised by a model reviewing the documents. Fixed.

## Symptom

After `retained_results` later results, a retry got a new `log_index` and was applied again.

## Cause

Trimming a result also dropped its request id. Ids are arbitrary text, so no bounded store can recognize all of them: it has
the same contents after two different sets of ids, and must apply a retry again or refuse a new command.

## Fix

The bound is now an age, 30 days by default, instead of 7 hours at full load. Trimming moves each result to `ResultArchive`, under 12 bytes of the SHA-256 of its principal and id. The
row keeps what an answer needs, except a rejection's message, so neither the API nor a client changed.

- Only the leader looks up ids, so members may archive at different times.
- A member whose snapshot skips trimmed results downloads the whole archive, or those results from a peer that retains them.
  A voter may defer that like old results, and admits no command meanwhile. Backups carry the same pages.
  A model testing this found that such a voter answered 404 for an applied command, and refused its retry as final. A lookup
  that misses now gives `recovering` there.
- The rows are in the default column family, so release 0.4 opens the store and ignores them. A leader of 0.4 still applies
  such a retry again, and a member lacks the ids that it trimmed under 0.4, or skipped in a snapshot from 0.4.

Ids that carry their age would need no storage, but every caller would have to change, and a wrong clock would refuse new
commands. A Bloom filter ends up refusing everything.

## Cost

With 10 million archived results, a row took 36 bytes, archiving 0.4 µs on the event loop, and the lookup of a new id 3.5 µs
with a warm page cache. The leader makes that lookup only once results have been trimmed. At 200 commands per second, the
store and each backup grow by 0.6 GB a day, and a new member downloads all of it. The first version kept ids forever by
default. That broke the promise that everything has a limit, and would have filled all members' disks at the same time.

An old id that is reused for another command now gets `request_id_reused`. Members with different gaps
[complete each other](archive-download-discarded-results.md).

## Tests

`tests/integration/test_request_id_retention.py` covers a retry, a lagging member, an empty one and a restore.
`deferred_history_test.cc` covers the transfers, and the simulation trims results from seed 1,000,000 on.
