# One slow host limited all bulk writers

Status: current. Found by a model testing delivery.

## Symptom

A rack had two hosts with agents, and an overloaded one with four direct daemons. Bulk writes fell from 3,400 to 649
changes/s. The previous release kept its rate.

## Cause

A rack was slow if most of its connections were, not most of its hosts.

## Fix

The map selects one daemon to represent each host, and relays report the connections of the others as duplicates, which
the majority omits. Merging a host's connections in the relay would not work, because they reach different processes.
Cost: a relay process with direct daemons scans the daemons every second, or every 8 s if there are 4,000 (a fixed 10 s
missed daemons that changed their host in a test). A host whose representative is not connected is not counted.

## Test

`IgnoresASlowHostWithMostOfItsRacksDaemons` and `KeepsASlowRackFreshIfItsDaemonsShareHosts` in
`publication_control_test.cc`.
