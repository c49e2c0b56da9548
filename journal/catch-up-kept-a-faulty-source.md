# A lagging member kept a source with a hung disk or a slow link

Status: current. Found by a model testing consensus.

## Symptom

Member 1's disk hung, member 2 was down, and the others restarted. Member 5 requested its snapshot only from member 1, and
no write applied in 60 s. If member 1 instead sent 8 MB of log at 200 kbit/s, the first write took 42 s or more.

## Cause

`LogFetcher` broke ties by the lowest id, and kept its source while bytes arrived. The fallback for a silent snapshot sender
was the core's choice, which was the same member.

## Fix

- A snapshot sender that is silent for 5 s is replaced at the next repeated request, and skipped until no other is left. The
  timeout doubles each time, because a new sender starts the map again.
- If a segment of the log takes 4 s and at least 8 entries are missing, the member requests 128 KiB from one other peer with
  that log. It continues there if they arrive within 500 ms. A request for a whole window would double the time of a member
  whose own link is the slow one.

## Open: a snapshot sender with a slow link

A snapshot sender whose link is slow but delivers bytes is still kept. `SlowSender` in
`tests/simulation/scenarios/slow_link_test.cc` is the expected failure. It costs time and no data, but a bare majority that needs
this member takes no write meanwhile, so the promise of 30 s is broken.

The receiver cannot tell the sender's slow link from its own without a probe, and it has one download at a time. Each
sender has a snapshot of its own, so a new one starts the map again, and a wrong change discards the progress; that
[has been a bug](outage-replaced-a-healthy-snapshot-sender.md) already.

**Failed attempt.** After 4 s at under 2 MiB/s, the receiver asked each other peer once for a second's bytes, and continued with one
that delivered them in 250 ms. The test passed, but a model reviewing the change found two worse bugs, so it was reverted:

- A probe fitted into the burst of a token bucket, so the receiver left 300 kB/s for 20 kB/s. A bare majority had no quorum after
  70 s, instead of after 10 s.
- An empty member of a restored cluster alternated between a sender of 0.4 and a faster one, and discarded its download every 4.5 s.

A further attempt could return to the former sender if the new one measures slower, and leave a sender of 0.4 unprobed.

An operator can block the link between the two members, as that case of the test does.

## Cost

A member behind a slow link receives 128 KiB, or one larger entry, twice. A peer of release 0.4 answers that probe with a window.

## Test

`StalledSender.RestartedMajorityDownloadsTheSnapshotFromAnotherPeer` and `tests/unit/paxos/log_fetcher_test.cc`.
