# A power loss erased the evidence of a member's votes

Found by models that tested consensus and recorded histories with power losses.

## How it showed

Members 1 to 3 acknowledged 40 commands while 4 and 5 lagged. Member 3 lost power, and then one sector of its newest
write-ahead log read as zeros, or its `data/` volume was rolled back. It started as intact, formed a quorum with 4 and 5,
and all 40 commands were gone. Alone, it answered reads from epoch 2 after it had served epoch 43.

## Cause

`progress.bin` was synced once in each process. Later marks stayed in the page cache, so after a power loss the file was
as old as the damaged store. No test lost unsynced writes.

## Fix

The writer syncs the mark after the write-ahead log and before it reports the write, so no vote exists without it.

A seal is often synced without a Paxos write, so the mark does not cover it. A zeroed last sector then still took a member
back by one epoch. Such a sync records its epoch in `epoch.bin`, and a store with a lower epoch is suspect.

| Option | Verdict |
| --- | --- |
| Sync both files concurrently | A power loss between the two leaves the mark ahead of an intact store, which counts as lost data. In a full outage a majority could do so |
| Treat a zeroed sector before valid records as damage | Unsynced sectors reach the disk in any order, so a plain power loss looks the same. It also misses the last sector and the rollback |
| Append the epoch to `progress.bin` | Release 0.4 ignores a file of another size, so a rollback to it would make every disk suspect |

## Cost

Each vote waits for a second `fdatasync`, on the disk that holds `config.toml`. That is on the commit path. A seal that is
synced alone has a second one too, which delays that member's reads. No format changes.

## Tests

`tests/integration/test_power_loss.py` drops unsynced writes with `tests/harness/power_loss.py`. Its tests of the zeroed
sector, the last epoch and the data disk fail on 0.4.0. `DiskDatabaseTest.SuspectsAStoreThatLostOnlyAnEpoch` covers the epoch.
