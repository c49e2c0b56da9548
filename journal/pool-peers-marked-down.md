# An isolated rack with few peer racks marked them down

Status: current. Found by a model testing partitions.

## Symptom

Three of seven racks were peers. One lost its uplink, and its reports arrived 5 s before the others'. Its healthy peers
went down, and it stayed up. The previous release did the same.

## Cause

A rack was suspect only if it reported half of all racks of the map, and more daemons than it has.

## Fix

A rack is also suspect if it is the only reporter of most of two other racks. Their daemons then go down only if they
are silent. Cost: if both peer racks really die, that is committed after 3 s, or 15 s with a new leader.

A rack with a single peer rack was still believed, which a model then reproduced: the healthy peers went down after 2 s.
If one rack alone reports daemons on several hosts, each now goes down only once it is silent, or has reported that rack
for 4 s. That takes their death from 2 s to 3 s too. When both sides have reported, the evidence is a tie, which went by
size. Status reports now break it first: a rack that shares PGs with a third one and does not report it has its uplink.

Two cases remain, in which no rule can do better. If each rack is the other's only peer and only an uplink fails, the
reports are the same whichever uplink it was. If all peers are on one host, the reports are those for which a mark-down
after 2 s is promised.

## Test

The `RackWithPeersIn...` and `...WithOnePeerRack...` shapes of `partition_test.cc`.
