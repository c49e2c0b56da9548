# An update omitted changed daemons and pools (C8)

**Found by** a model testing the clients.

**Symptom.** `is_daemon_lost()` or `alive_through_epoch` changed in an update without a gap that listed no daemon.

**Cause.** Only the daemons' own records were collected, and for pools no snapshot ids or attributes.

**Fix.** Tombstones, attributes of the daemon's or pool's own scope and snapshot records count too. An alive group has 64 daemons, so its two versions are compared.

**Cost.** Applications see more updates with changed daemons during peering.

**Test.** `UpdateListsTheOwnerOfEachRecord`.
