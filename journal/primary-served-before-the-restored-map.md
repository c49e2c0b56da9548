# A primary answered a read after a restore, while its PG was expected to wait

**Symptom.** Under load, `test_pgs_wait_after_a_restore_until_a_down_daemon_is_marked_lost` failed once: a daemon answered a `get`
after `pause` was unset, although every PG must wait for the down daemon. The log was lost.

**Cause.** The test asks every daemon with epoch 0, and waited for no daemon to receive the restored map. A primary without that map
still holds its lease, and serves as in any outage of the map service.

**Evidence.** In 30 runs, random daemons or agents were paused across the restore, and every daemon was asked for an object of each PG,
with epoch 0 and with the restored epoch. 23 runs had an answer. Each was to a request with epoch 0, and had the latest
acknowledged value. No request with the restored epoch was answered. The PG must lack the killed daemon, or have peered without it before the restore;
the lost log would have shown which.

**Why the answer is right.** A primary on the restored map activates only after it has queried the daemons, which then refuse the
earlier primary, and after that primary's lease has ended. A fence is promised only after a barrier, which waits for every up daemon.

**Rejected.** A barrier before `pause` is unset would leave the race: the library holds the epoch before the daemon's callback has
stopped its primaries.

**Tests.** The test now waits until each daemon has handled the restored epoch, fails if one serves meanwhile under that epoch, and then makes
its earlier checks. `test_primary_without_the_restored_map_serves_the_latest_value_and_its_writes_are_kept` forces the other order.
