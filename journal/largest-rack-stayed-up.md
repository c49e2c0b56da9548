# An isolated rack with most of the hosts stayed up

Status: current. Found by a model testing partitions.

## Symptom

Three racks had 5, 2 and 2 hosts. The largest lost its uplink and was never marked down, so I/O stopped. The previous
release marked it down in 4 s.

## Cause

Each healthy host reported most hosts, so its reports needed confirmation. The isolated hosts reported under half, so
the two sides were never compared.

## Fix

A host's suspicion is ignored if at least two racks, and more than report its own, report most of the target's rack, and
that side has reported for 4 s. Cost: such a rack goes down after about 4 s, not 2 s.

## Test

The three `RackWith...Hosts` shapes of `partition_test.cc`.
