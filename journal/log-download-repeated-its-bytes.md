# A download of the log repeated its bytes

Status: current. Found by a model that ran the script of [an earlier bug](snapshot-restarted-on-slow-link.md) again.

## Symptom

In 1 of 14 runs, a member behind a lossy link of 1 Mbit/s was not current after 152 s. The link had carried 19 MB instead of
the usual 10 to 12. With an outage of 4 s after every 9 s, the member was not current after 283 s, in 2 of 2 runs.

## Causes

1. A connection closes after 3 s without an acknowledgement, and loses the message in transit. A segment has 1 MiB, and may
   exceed that by an entry of the same size, so a member made no progress unless a connection lasted that long.
2. A Fetch was answered with a window of 8 MiB, which cannot be cancelled. When the source's connection paused, the repeated
   Fetch put a second window on the link. With only the first cause fixed, the script still failed in 3 of 10 runs.

## Fix

1. After a message that took 1 s or was interrupted, a member requests segments in fragments of 16 KiB for 10 minutes, from
   the leader too. It keeps them across connections and senders, and each request names the bytes that it has. A checksum of
   the segment detects fragments of another ballot's entries.
2. A window has what the link carried in 4 s during the previous one, and 1 to 8 MiB. Once a window has been slow or
   has begun to arrive, a Fetch is repeated only after a silence of half the time that a window takes, and of 3 to 8 s.

The script then passed 30 of 30 runs, in 91 to 94 s. The timeout of connections is unchanged: a partition must
close them, and outages close them anyway.

## Rejected and failed attempts

- Smaller replies alone do not divide an entry, and the log of a new cluster begins with a module of 1 MB.
- The rate was first measured from the latest request. A reply that ended just after a repeated request then seemed fast, and
  the next window had 8 MiB: 1 of 14 runs failed.
- With smaller windows but a fixed timeout of 3 s, 1 of 16 runs failed. A trace showed that a repeated window competed with the
  next one, which then paused and was repeated too.
- The longer timeout first failed the new test in 3 of 10 runs: a Fetch went to the peer whose connection had just closed, and was
  lost. Such a peer is no longer selected.

## The former test

It was an expected failure, and passed once in CI. Its slow links carried only the connections that the lagging member opened.
The peers also connected to that member directly, and used those connections until the others were open. With links that
accept 1 s late, it passed on the unfixed program. That member now listens on a port that its peers do not know, also in the
snapshot tests. The new test closes each connection after 60 kB, less than one entry, and checks the number of such connections.

## Open: a new entry is not split

A model that reviewed the fix gave a bare majority connections that close after 60 kB, and a new batch of 100 kB. Every retry got 504
for 50 s, while 20 kB committed in 0.1 s. The leader first sends an entry as a tentative one and drops it when it steps down, and
neither that message nor a forwarded command is split. A retry is another entry, so its fragments would not match. No fix was tried.
`SegmentFragmentsTest.TentativeEntriesAreSentInFragments` is the expected failure.

## Cost

A fast link needs one more round trip to reach full windows. A member keeps up to 8 segments for 10 minutes, and fragments are
copied three more times. On a slow link, a silent source is replaced after up to 8 s instead of 0.4 or 3 s. A member of
release 0.4 neither requests nor sends fragments, and sends whole windows. With the outages above, the download takes 157 to
172 s; with a fixed timeout of 3 s it took 102 to 118 s.

## Tests

`test_interrupted_catch_up.py`, `SegmentFragmentsTest` and `FetchWindow`.
