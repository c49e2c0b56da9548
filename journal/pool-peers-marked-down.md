# An isolated rack with few peer racks marked them down

Status: current. Found by a model testing partitions.

## Symptom

Three of seven racks were peers. One lost its uplink, and its reports arrived 5 s before the others'. Its healthy peers
went down, and it stayed up. The previous release did the same.

## Cause

A rack was suspect only if it reported half of all racks of the map, and more daemons than it has.

## Fix

A rack is also suspect if it is the only reporter of most of two other racks. Their daemons then go down only if they
are silent. Cost: if both peer racks really die, that is committed after 3 s, or 15 s with a new leader. A rack with a
single peer rack among many is still believed, because that evidence equals the failure of one rack.

## Test

The two `RackWithPeersIn...` shapes of `partition_test.cc`.
