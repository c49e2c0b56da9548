# A bare majority takes no write over a link of 30 kB/s

Reproduced by a model that followed a lead on slow links.

A lagging member that the majority needed had no snapshot after 75 s, although the map had only 100 kB. The chunk with the
state had 600 kB and took 21 s. The receiver repeated its request after 1 s of silence and after 20 s in all, and each
repetition put another copy on the link.

Both timeouts now grow with the time that the last chunk took, so a silent sender may be replaced up to 4 s later. The
snapshot is then installed after 39 s. `ChunkTimerTest` covers that.

No write followed in the next 36 s, and the remaining causes were:

| Cause | Fix |
| --- | --- |
| Each snapshot had the module, which is 1 MB before compression | It is omitted if the receiver has the same one |
| A row is indivisible, so each deferred epoch blocked Paxos for 8 s | A chunk of over twice the requested size travels compressed, in requested fragments |
| Chunks started at 256 KiB, had at least 64 KiB, and grew after short replies | They start at 64 KiB, shrink to 4 KiB, and grow only after a full reply |
| A TLS record takes 550 ms, during which the peer seemed silent (from reading) | Part of a record counts as contact |

Without the first fix, the snapshot still took 29.6 s.

The link must still carry the map, the newest epoch and the latest 32,768 results, or up to 32 MiB of log. Sending only the
results that the receiver had accepted was rejected: a member that has accepted a result and later takes a snapshot from that
receiver would drop it, and the two could be a majority without that request id.

**Cost.** A sender keeps one compressed chunk for each receiver, and compresses it on the event loop. A fast link needs two
more round trips to reach full chunks.

**Tests.** `test_restarted_majority_writes_over_a_link_that_needs_seconds_for_the_map`, whose values are now random,
`ChunkFragmentsTest` and `TransferTest.OmitsOnlyAModuleThatTheReceiverHas`.
