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
- After 4 s of transmission at under 2 MiB/s, the receiver of a snapshot asks another peer for as many bytes as its sender
  transmits in a second, and at least 32 KiB. It continues there if they arrive within 250 ms. Each peer is probed once in a
  download. A low rate alone is no reason, because a new sender starts the map again, and a wrong change
  [has been a bug](outage-replaced-a-healthy-snapshot-sender.md). For the same reason, latency, disks and outages do not count.

## Cost

A member behind a slow link receives 128 KiB, or one larger entry, twice. A peer of release 0.4 answers that probe with a window.
During a snapshot, each other peer's probe occupies the member's own slow link for about a second. A peer of release 0.4 ignores
that probe, and a peer with a round trip of over 250 ms fails it, so neither replaces a slow sender.

## Test

`StalledSender.RestartedMajorityDownloadsTheSnapshotFromAnotherPeer`,
`SlowSender.RestartedMajorityDownloadsTheSnapshotFromAFasterPeer`, `SenderProbeTest` and `tests/unit/paxos/log_fetcher_test.cc`.
