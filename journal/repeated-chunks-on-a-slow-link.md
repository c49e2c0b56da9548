# A bare majority takes no write over a link of 30 kB/s

Reproduced by a model that followed a lead on slow links. Partly fixed.

A lagging member that the majority needed had no snapshot after 75 s, although the map had only 100 kB. The chunk with the
state had 600 kB and took 21 s. The receiver repeated its request after 1 s of silence and after 20 s in all, and each
repetition put another copy on the link.

Both timeouts now grow with the time that the last chunk took, so a silent sender may be replaced up to 4 s later. The
snapshot is then installed after 39 s. `ChunkTimerTest` covers that.

Open: that is over 30 s, and no write followed in the next 36 s. The suspected cause is the download of the deferred history,
whose chunks block the Paxos messages. With the test's proxy, the sender also closes the connection after 3 s, probably because
its TCP window stays closed. The measurements avoided that with a small receive buffer and segment size.

`test_restarted_majority_writes_over_a_link_that_needs_seconds_for_the_map` is the expected failure.
