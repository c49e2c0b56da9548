# Voters with stalled disks counted as responsive

**Found by.** A model testing the core with frozen file systems.

**Symptom.** With two of five disks stalled, the removal of a third member was applied, and no write succeeded afterwards. A
denial of a key did the same. With three stalled, new writes got `unknown` and were applied after the outage.

**Cause.** The leader counted heartbeat replies, which need no disk.

**Fix.** `SyncMonitor` counts a voter as stalled if it has unsynced entries and has synced none for 2 s. Such a voter counts
for no removal, denial or new write, and gets no leadership. An idle cluster shows no stall, so a removal or denial also
needs a sync within the last 2 s by a majority of the remaining voters, for which the leader proposes an empty entry. No
message changed, so this covers followers of 0.4. The leader does not step down, because an election needs the same disks.

**Cost.** In an idle cluster, a removal or denial takes one more fsync and a retry after 10 ms. It gets a retryable 503 if that
takes [over 4 s](slow-disks-refused-key-denial.md).
A [downloading voter](downloading-voter-blocked-a-removal.md) first counted as stalled too.

**Tests.** `tests/simulation/scenarios/stalled_disk_test.cc`, and `test_key_denial_does_not_rely_on_a_stalled_voter`.
