# The fault test tolerated what the manual forbids

Found by a model that compared the checker's history with the promises.

## How it showed

Nothing failed. Each of these would have passed:

| Tolerated | Cause | Now |
| --- | --- | --- |
| A role that exits with an error | The checker read only `signal=` from the supervisor's log | Every exit but SIGKILL fails, also on a full or corrupt disk |
| Any abort of the canary in a run with a hold | One exemption covered the whole run | Two on each member, and only during a hold |
| `timeout` for any command | The model had no rule for it | Only after 5 s, during an outage or overlapping faults |
| An election after one of three losses of all rack relays | Fear of a busy machine | None. At a load average of 150 on 32 cores there was none |
| More than four epochs for 600 reports, if their sender was late | Batches were 750 ms apart | Four, since [the intervals double](five-failure-epochs.md) |
| An older stale read after any rollback of a whole directory | The member could not detect it | A new fault without a reboot has no exemption |
| A restore that breaks fences or barriers | That scenario had no such client | Barriers run throughout, also for discarded epochs, and three histories fence subscribers |
| A guard that refuses `daemon.replace` during an upgrade | The workload always sent `force` | Only on the module of 0.1 or 0.2 |
| No network fault at all | Without namespaces the test only warned | It fails |
| The loss of unsynced writes under load | SIGKILL keeps the page cache | The scenario `--power-loss` |

The product passed each stricter check. [The wait of bulk writes](bulk-write-waited-at-each-leader.md) has its own entry.

## Exemptions that remain

- A stale read after a host has booted from a snapshot: [no member can detect that](whole-directory-rollback.md).
- A member of release 0.2 is judged by its own barrier's promise, since a later release cannot change its answers. That applies
  only to a run on separate machines.

## Failed attempts

The first power-loss scenario zeroed a sector in the middle of the write-ahead log, and release 0.4.0 passed it twice. The member
then lost more than its lagging peers lacked, so they contradicted it. The sector now precedes the last 20 commands.

Fences in the background of the restore scenario were not built: a restore may discard a grant, so a denial would prove nothing.

## Cost

At a load average of about 150 on 32 cores, the main run's new fault took 14 to 20 s, and the restores 64 s instead of 38 s. The
power losses took 90 to 150 s, in a file of their own.

## Tests

Each stricter check has a corruption in `tests/faults`. The zeroed sector of `test_power_loss_scenario.py` fails on 0.4.0.

## Review

A model that did not write the change compared every modified line of the fault test and the simulations with 0.4.0.

| Change | Verdict |
| --- | --- |
| The checks of exits, timeouts, elections and failure epochs, and the required namespaces | Stricter |
| `find_earliest_time` and `find_next_sample` | Equivalent |
| The election check accepts fewer than three losses as evidence | As strict, because the fault always makes three |
| A barrier for a discarded epoch must get 410 | Stricter, but it skipped a reached barrier with a status other than 200, 410 or 504. That fails again |
| A restored disk or host also loses its files in memory | As strict. 0.4.0 had no such files, and `revert_volume_with_lagging_members` keeps them |
| The scenarios' corruptions may name a shared check | As strict, because each of their own checks still needs one |
| The simulation retries poison, copies disks and restarts after a restore | Stricter. The new phases follow the existing ones |
| [Deferred history in the simulation](history-download-delayed-quorum.md) and [the slow rack](slow-rack-turns-stale.md) | Narrower; see those entries |

The object store's tests only gained files.

The simulation again runs 2,000 seeds, from 500,000 on, with the default settings for catching up. Its checker had also begun to
accept [an abridged result](retry-after-trimming.md) for every seed, and now does so only in a run that trims results.
