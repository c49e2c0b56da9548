# Barriers for pools and clients, and confirmed stops

**Problem.** While a daemon that serves by peering was down, one dead PG in any pool failed every fence's barrier, exactly when VMs
must be evacuated. The only remedy, `mark-lost`, gave up data.

## Which pools a fence needs

A cut-off daemon authorizes by its old map, so the client's current grants are not enough: a grant may have been withdrawn since, or
the client revoked and created again with the same key. These options were reasoned, and only the last was built.

| Option | Why not |
| --- | --- |
| Former pools in the client's record | A revocation deletes them |
| In the record, the epoch since which its grants have only grown | Every client that is newer than a daemon's boot would need all pools |
| In the pool, the last epoch that withdrew any grant | With any turnover of VMs it is always recent, and each revocation would write a record that every host takes |
| A record for each withdrawn grant | Its expiry needs the epochs that down daemons hold, which the module lacks |
| **Each gateway remembers the withdrawn grants, and reads older ones from the history** | Chosen |

Whatever is unknown counts as all pools: a name without a record, an undecodable record, trimmed epochs. The barrier starts with all
pools and narrows once the history is read, so that read never delays one whose PGs have peered.

The lower bound of a down process's epoch is its boot or its alive confirmation, which can be months old. Gateways therefore poll
the held epochs every 10 s while any daemon serves by peering. A gateway that started after the failure has only the old bound.

Every up daemon must still confirm, whatever the pools. A complete restore relies on that.

## The confirmed stop

| Option | Why not |
| --- | --- |
| `lost_epoch` equal to the boot, which daemons of 0.5 take for a declaration | It also gives up the data of earlier boots |
| An empty `instance_id` | That means a new disk to restores and to peering |
| A flag | Each boot, replacement and returned disk would have to clear or copy it |
| **`stopped_boot_epoch`, the boot that it names** | Chosen. The next boot ends it by itself. Only a restore clears it, since the daemon may have booted in the hidden epochs |

It is no required feature, because that check is unavailable for 10 s after a site with members is lost. A daemon of 0.5 therefore
does not tell a peer of it, which matters only if the declaration is false. A daemon that is up needs `force`.

That gap cannot be closed. Such a daemon takes a peer for stopped only if the map changes its instance id or has a `lost_epoch` of at least its boot.
After the first, the peer's disk no longer knows its latest boot, and stops answering for its last intervals. The second gives up its earlier
boots. Both break the promise that a true confirmation loses no data, and the service cannot tell a true one from a false one. The process cannot
distrust those answers either: it gets the same ones in a loss of quorum just after it has missed an epoch, when it must serve.

**What remains.** A PG whose past acting sets are trimmed still fails the barriers of its own pool until the stop is confirmed.

**Tests.** `test_store_barrier_scope.py`, the cases of `daemon.confirm_stopped` in `test_store_declared_stop.py`, and `grant_history_test.cc`.
