# Two paused followers got running daemons marked down (S34)

**Found by.** A model testing the storage daemons.

**Symptom.** About 3 s after two followers were paused, daemons without an agent went down for their peers' reports of a lag.

**Cause.** A daemon left its relay for the other paused member's, which was not stale yet. It tried no third relay for the 3 s in which
that admission waited for a read barrier.

**Fix.** If a daemon's standby has confirmed nothing 400 ms after its hello, further relays are tried beside it. They accept only if they
hold an overdue epoch, so an election costs no further handshake. Each failed attempt doubles the 400 ms, or slow relays would replace
each other for ever. A shorter timeout of the admission would have done that too, and at a handshake each time.

**Cost.** A few declined connections for each such daemon during an election of over 1.5 s.

**Test.** `DaemonTriesAThirdRelayBeforeItsPeersReportItsLag` in `tests/unit/feed/subscriber_test.cc`.
