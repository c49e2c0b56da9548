# A download restarted without end on a slow link

Status: current. Found by two models, testing consensus and reports.

## Symptom

At 10 Mbit/s, a member with an empty disk had not recovered after 120 s and 150 MB, for a transfer of 27 MB. At 1 Mbit/s,
5 MB did not arrive in 150 s.

## Cause

The receiver repeated a request after 1 s and discarded the reply in transit. The sender had advanced, so it took the
repetition for a new snapshot.

The second case had the same look, and stayed after that was fixed: it used no snapshot. `LogFetcher` repeated its Fetch
after 400 ms of silence, to any peer, and each repetition queued up to 8 MiB more on the saturated link.

## Fix

Arriving bytes count as progress. The receiver accepts the reply to any request for its position, the sender repeats its
last chunk, and keepalives hold the sender's state. Chunks are sized to take about half a second. A Fetch whose reply has
begun to arrive is repeated only after 3 s of silence, or when the connection closes. The first case now takes 23 s.

## Cost

A source that falls silent in the middle of a large Fetch reply delays an election by 3 s instead of 0.4 s. A sender keeps
one chunk for each receiver, and its log for at most 256 MiB of later changes.

The second case had two more causes, whose fix also lengthened that timeout:
[closed connections and repeated windows](log-download-repeated-its-bytes.md).

## Tests

`test_snapshot_finishes_on_a_link_that_needs_seconds_for_each_megabyte` in `tests/integration/test_snapshot_transfer.py`,
`TransferTest.ContinuesASnapshotWhenEveryRequestIsRepeated` and
`Replication.FetchIsNotRepeatedWhileItsReplyArrivesWithPauses`.
