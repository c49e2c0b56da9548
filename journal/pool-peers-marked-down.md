# An isolated rack with few peer racks marked them down

Status: current. Found by a model testing partitions.

## Symptom

Three of seven racks were peers. One lost its uplink, and its reports arrived 5 s before the others'. Its healthy peers
went down, and it stayed up. The previous release did the same.

## Cause

A rack was suspect only if it reported half of all racks of the map, and more daemons than it has.

## Fix

A rack is also suspect if it is the only reporter of most of two other racks. Their daemons then go down only if they
are silent. Cost: if both peer racks really die, that is committed after 3 s.

A rack with a single peer rack was still believed, which a model then reproduced: the healthy peers went down after 2 s.
If one rack alone reports daemons on several hosts, each now goes down only once it is silent, or has reported that rack
for 4 s. That takes their death from 2 s to 3 s too. When both sides have reported, the evidence is a tie, which went by
size. Status reports now break it first: a rack that shares PGs with a third one and does not report it has its uplink.

If all peers were on one host, that host went down, because the failure reports equal those of its own isolation. Status
reports differ: the host has other peers, and neither reports the other. `PeerGraph` now keeps every daemon's peers, also from
before the fault, and finds the hosts that have lost all links to other racks. Such a host is doubted about one that has not.
Once they report each other it goes down, after 10 s and even with a single reporter, and stays down while it reports that peer.
This replaced two tie-breakers. A new leader [takes the failed links from the failure reports](new-leader-lacked-failed-links.md).
With 4,000 daemons and 132,000 PGs, the leader's controller spends 6 ms each second on the peers,
and 8 ms every 250 ms while any daemon is reported.

## What remains

No rule can decide if A and B are each other's only peers. Whichever uplink fails, exactly the links between A and B fail, and
the links to the service do not. Every daemon therefore observes the same, and sends the same notices. The controller marks the
same side down in both runs, and is wrong in one. Marking neither would block all their PGs. The same holds for a single peer
host without status reports, because nothing then shows that it has other peers. The map's placement does not show which
daemons probe each other, so it is the same in a run in which that host is cut off and only that rack probes it.

## Test

The `RackWithPeersIn...` and `...WithOnePeerRack...` shapes of `partition_test.cc`, and `PeerEvidenceTest`.
`SymmetricPartitionTest` and `UnknownPeersTest` are expected to fail.
