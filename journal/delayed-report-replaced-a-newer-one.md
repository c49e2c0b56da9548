# A delayed status report replaced a newer one

A lead of a model that read the guards, reproduced by the model that fixed them.

**Symptom.** A member's relay was paused with clean reports in its sockets. The daemons changed to another relay and reported
their PGs inactive. When the relay resumed, `/v1/usage` and the guards took those PGs for clean again, in three runs of
three. A paused agent did not show it, and the library queues nothing while it is disconnected.

**Cause.** Only the epoch ordered a daemon's reports, and a PG can change state within one.

**Fix.** The library numbers its reports, and the leader ignores one that is older than the newest of that boot.

**Cost.** A new field of the notice, which earlier releases ignore. Reports of an earlier library are ordered by epoch only.

**Test.** `ReportOrderTest.DelayedReportOfTheSameEpochReplacesNoNewerOne`.
