# A snapshot never finished on a link with a high latency

Found by a model testing catch-up. The [fix for slow links](snapshot-restarted-on-slow-link.md) caused it.

**Symptom.** With a round trip of 520 ms, no rate limit and 200 commands per second, a member had not installed its snapshot
after 100 s. Release 0.4 needed 56 s.

**Cause.** `ChunkTimer` halved each chunk that took over 500 ms, down to 64 KiB, which is 125 kB/s with one open request. The
sender adds the state only to a chunk that reaches the end of the history.

**Fix.** Only the time from the first bytes to the last counts. Its target is 500 ms, or twice the latency if that is more.
The limit of 1,000 rows had the same effect at higher rates, so it now grows by twice the rows appended since the last chunk.
So does the limit of 2 MiB, up to 32 MiB. A history that grows faster comes from more log than the 8 MiB that a follower takes
in a round trip, so that member could not follow the leader either.

**Cost.** On such a link, a log entry can wait for two round trips behind a chunk.

**Tests.** `ChunkTimerTest.LatencyDoesNotShrinkChunks` and
`DeferredHistoryTest.SnapshotFinishesWithThousandsOfNewRowsInEachRoundTrip`.
`TransferTest.FinishesWhileTheHistoryGrowsByMoreThanAChunkInEachRoundTrip` covers the bytes.
