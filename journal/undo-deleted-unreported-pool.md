# `undo` deleted a pool that nobody had reported empty

**Found by** a model testing commands, with daemons that send no status reports.

**Cause.** The check of the pool's size returned at once if there were no reports, so the absence of evidence counted as an
empty pool. Inactive and unplaced PGs counted as empty too, and the check ran before the confirmation prompt.

**Fix.** Without `--force`, every PG must be reported active and empty, unless no daemon has ever booted. The check runs after
the prompt.

**Cost.** A storage system without status reports needs `--force` to undo `pool.create`.

**Test.** `test_undo_exactness.py::test_pool_without_status_reports_is_kept`.

**A report from before the writes.** A model that did not write this fix wrote to a pool of the example store, revoked the
client and ran `undo` at once. The last report, up to 5 s old, showed an empty pool, so the unforced `undo` deleted the confirmed
objects. Release 0.4 does the same. If the audit trail has a grant for the pool, `undo` now waits until every earlier report has
expired, which takes 15 s, and fails as soon as one shows data. A grant during the wait starts it again. Refusing every pool that
has had a grant was rejected, because `--force` disables all guards. A dry run does not wait.
`test_undo_recent_writes.py::test_pool_is_kept_if_its_next_report_shows_data` fails without the wait.

**A writer without a grant.** An independent model tried a grant in the pool's own batch, which the service rejects, and a
daemon's write just before the `undo`, which was deleted. The first wait is now unconditional, so each unforced `undo` of
`pool.create` takes 15 s once a daemon has booted. `test_pool_that_was_never_granted_is_kept_if_its_next_report_shows_data`
fails without that, and replaces a test that required no wait.

**Still open.** A daemon's first write to the pool after its last report, during the `undo`. No command stops such a writer, so
only refusing every unforced `undo` of `pool.create` would cover it. `test_pool_is_kept_if_it_is_written_after_the_wait` is the
expected failure.

An independent model checked that the replaced test required only the absence of that wait, and that another still covers the deletion.

**Why the service cannot close it.** A daemon acknowledges a write without asking the service. A run in which it first writes after its last
report, and one in which it does not, therefore send the same messages until the deletion commits. Any check answers both alike, and a longer
wait only moves the last report. So the writer must be stopped first, by a map state that it has confirmed. A model tried each candidate:

| Candidate | Result |
| --- | --- |
| A quota of 1 byte | The empty pool was not `full` after 12 s. That flag follows the reports, so it is set only after the write |
| `pool.set_full` | 403 even for an admin, because only the controller sends it |
| `pause` with the scope `pool:NAME` | 422: a flag's scope is the cluster, a rack or a host |
| `pause` for the cluster | Rejected by reasoning. It suspends the I/O of every VM for 15 s, and stays set if the tool is killed |

A new state of a pool would bind only storage systems that implement it, and the daemons of 0.4 do not. For those that do, it adds nothing
to `authorize_client`: a writer that is authorized by the map needs a grant, which `undo` already covers. Every write of the example store is.
