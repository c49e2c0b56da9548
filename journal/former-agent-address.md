# A fence of a host's former address denied its subscribers

Status: current. Found by a model testing the client library.

## Symptom

An agent restarted with a new address. A fence of the old one, by then another machine's, denied its client and its
daemon.

## Cause

The agent kept its last 16 source addresses without expiry, starting with the cached one.

## Fix

Before each decision it drops every earlier address that no interface has. `getifaddrs()` needs `AF_NETLINK`, which the
unit forbids, and `bind()` accepts foreign addresses with `ip_nonlocal_bind`. It therefore connects a UDP socket to the
address and compares the source that the kernel selects ([for IPv4, it now lists the addresses](secondary-agent-address.md)).
Cost: four system calls for each earlier address. Behind NAT,
only the latest address counts.

## Test

`IgnoresTheFenceOfAnAddressThatTheHostHasGivenUp` in `tests/unit/agent/dispatcher_test.cc`.
