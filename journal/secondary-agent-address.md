# A fence of an agent's earlier secondary address was ignored

Status: current. Found by a model testing delivery.

## Symptom

An agent had connected from a secondary IPv4 address that its host still had. A fence of that address denied nobody. The
previous release denied the client.

## Cause

The agent took an address as its host's if the kernel selected it as the source for itself. For a secondary address, the
kernel selects the subnet's primary one.

## Fix

The agent lists IPv4 addresses with `SIOCGIFCONF`, which needs no `AF_NETLINK`. Binding and then connecting was
rejected, because it accepts every address of a local route. The cost is unchanged: four system calls for each earlier
address.

## Test

`LocalAddress.IncludesTheSecondaryAddressesOfASubnet`, which needs a network namespace.
