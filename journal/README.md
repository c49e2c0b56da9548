# Journal

One file per design decision: the problem, the options with their numbers, and what failed. Entries describe the code of
their time; [docs/](../docs) describes the product. The line below each title says whether a later entry supersedes it, and
names the last commit that changed its substance.

## Consensus and storage

- [Elections](elections.md)
- [Membership change](membership.md)
- [Recovery of a member that may have lost its disk](recovery.md)
- [The mark of an abandoned incarnation](abandoned-incarnations.md)
- [The loss of a majority, and the numbers after a restore](history-after-loss.md)
- [A restore keeps every withdrawal that a member knows](restore-keeps-withdrawals.md)
- [The store](store.md)
- [Time for fences](cluster-time.md)
- [Applying at accept time, and the cost of a commit](accept-time-apply.md)
- [Result agreement](result-agreement.md)
- [The commit path: admission, wakeups, and what is left](commit-path.md)
- [Command throughput through HTTPS](command-throughput.md)
- [Commit latency: hop by hop](commit-latency.md)
- [Commit throughput: batches, the fuel bound and the leader's loop](commit-throughput.md)
- [Commit in one round trip](one-round-trip.md)
- [A commit's packets and syncs](commit-packets-and-syncs.md)
- [The generation is a record, and a restore asks the subscribers](generation-is-a-record.md)
- [A restore selects one state](restore-selects-one-state.md)
- [What a complete restore proves](what-a-complete-restore-proves.md)
- [Backups over REST](backups-over-rest.md)
- [Subscribers expose a rollback](subscribers-expose-rollbacks.md)
- [A copied store counts as lost data](copies-count-as-lost-data.md)
- [The scrub read the page cache](scrub-reads-the-device.md)
- [The first seal read a table file on the event loop](first-seal-read-a-table-file.md)
- [The audit trail is searched by its highest timestamps](audit-search-by-highest-timestamp.md)
- [Supporting one previous release](one-previous-release.md)
- [One flush for each vote](member-journal.md)
- [One rule replaces a slow leader](one-leader-rule.md)
- [A flow's bytes in the log follow the commit latency](commit-window.md)
- [An agent of 0.5 could not expose a rollback](claims-without-a-generation.md)
- [Each epoch carries a proof](epoch-proofs.md)
- [A member's file names its owner, and is durable before it counts](files-name-their-owner.md)
- [What remains of A35, A2, S6 and S2 has no proof (T30 to T34)](what-remains-after-a-rollback.md)

## Containing commands

- [Containing a bug in the map code](containment.md)
- [Fuel and call depth](fuel.md)
- [Native code that fails on a committed record](native-failures.md)
- [The canary, and subscribers that fail on an epoch](canary.md)
- [A past map that only the library crashes on](past-map-trials.md)
- [A poison body that is sent again](repeated-poison.md)
- [A budget for the map](map-budget.md)
- [Memory under limits](memory-limits.md)
- [Admission and fairness in the gateway](admission-and-fairness.md)
- [Admission at the leader](leader-admission.md)
- [Limiting the rate of map changes](change-rate-limit.md)
- [Upgrading the map code](upgrades.md)
- [Activations that write](migration.md)
- [How long a finalization delays fences](finalization-delay.md)
- [The quarantine covers every decoding of a record](quarantine-at-the-decoder.md)
- [A quarantined record is not an absent one](quarantined-record-is-not-absent.md)
- [The library tries maps in a helper program](trials-in-a-helper-program.md)
- [The check of the writes runs in groups, beside the executor](check-of-the-writes-in-groups.md)

## The map

- [The record set, the epoch hash and the message format](records-and-messages.md)
- [Indexes and fuel in the module](module-indexes.md)
- [Declaring each schema once](declarations.md)
- [Assignments, attributes, relocation and undo](assignments-and-undo.md)
- [Commands that change nothing, and records that are absent twice](commands-that-change-nothing.md)
- [Placement](placement.md)
- [The cost of a reweight among many hosts](topology-buckets.md)
- [Acting sets, alive confirmations and splits](peering.md)
- [Rebuilding a past map](past-maps.md)
- [Keeping a daemon's PGs](daemon-pgs.md)
- [The two slowest reads](slow-reads.md)
- [Guards against ordinary mistakes](guards.md)
- [Status reports and required features](status-reports.md)
- [Evidence that the module checks at apply](evidence.md)
- [The balancer](balancer.md)
- [Steps of a drain are measured, not derived from weights](steps-are-measured.md)
- [Restartable import](restartable-import.md)
- [Batching failure reports, and the controller's clock](controller.md)
- [Deciding which side of a data-network partition goes down](partitioned-daemons.md)
- [A failure report carries its proof](failure-reports-with-proof.md)
- [Stalled heartbeats and down witnesses](stalled-heartbeats-and-down-witnesses.md)
- [A disk is erased in two steps](two-step-erasure.md)
- [A restore excuses no disk](restore-excuses-no-disk.md)
- [An import stores which commands it has applied](imports-store-their-commands.md)
- [Placement version 2](placement-version-2.md)
- [Sites, conversions and cleanups in the map](pool-conversion-and-cleanup.md)
- [Fencing a host or a site](fencing-a-host-or-a-site.md)
- [The controller keeps ahead of its notices](controller-at-scale.md)
- [A missing heartbeat is no evidence](missing-heartbeats-are-no-evidence.md)
- [Desired state is a comparison, and a Ceph cluster is a desired state](desired-state-and-ceph.md)
- [Namespaces: each attachment is stored twice, and the new writer waits](namespaces.md)
- [Snapshot ids, removed snapshots and inherited attributes](snapshot-ids.md)
- [The capacity guard](capacity-guard.md)
- [Drains and fills are planned, and the weights follow](planned-drains.md)
- [Permits in place of reservations (R1, K83, K82)](capacity-permits.md)
- [A fence's coverage follows from the map](fence-coverage-follows-from-the-map.md)

## Distribution

- [Fan-out: how many writes, and when](fan-out.md)
- [Pacing and packet loss](fan-out-pacing.md)
- [Fixed or adaptive intervals](adaptive-intervals.md)
- [One delivery delay and two control loops](delivery-delay.md)
- [Why 0.3 was slower than 0.2, and the revised rounds](relay-rounds.md)
- [Bulk writes in batches, at twice the normal delay](bulk-admission.md)
- [Rack relays and both loops, beside etcd](beside-etcd.md)
- [A fleet's propagation, hop by hop](fleet-trace.md)
- [Leaving a silent member](client-failover.md)
- [The tail latency of direct fleets](direct-fleets.md)
- [What a directly connected client costs its host](idle-clients.md)
- [Freshness and aggregation in a tree of relays](relay-tree.md)
- [Two relays in each rack, and the first copy of each epoch](rack-relays.md)
- [How a subscriber knows that it is fresh](subscriber-freshness.md)
- [What a barrier means, and serving without the map service](barrier.md)
- [What a rack relay's certificate can do](rack-authority.md)
- [Searching for a relay when both links fail](relay-search.md)
- [When a subscriber changes its relay](failover.md)
- [Recovery from a saturated link](saturated-link.md)
- [A whole fleet downloads the map](mass-download.md)
- [The cost of a reconnection](reconnection.md)
- [Fan-out across separate machines](separate-machines.md)
- [Below the TCP floor: shared memory](shared-memory-transport.md)
- [One copy of the map per machine](shared-store.md)
- [What an agent costs, and 2,200 of them on one machine](host-agent.md)
- [An agent's CPU time for one epoch, against a plain reader of sockets](agent-wakeup.md)
- [The agent's local protocol](agent-protocol.md)
- [One core under the C++, C and Python clients](library-core.md)
- [The client's map and cache](client-map-and-cache.md)
- [A high-water mark needs a proof](high-water-mark-needs-a-proof.md)
- [An agent asks a member for a verdict on a withheld epoch](verdict-on-a-withheld-epoch.md)
- [Descriptors wait for a request once many are unread](descriptors-on-request.md)
- [Trials copy no fences, and a reader keeps no replaced confirmation](reader-copies-and-retained-confirmations.md)
- [Propagation counts what the map expects](propagation-counts-what-the-map-expects.md)
- [The library has a private copy of OpenSSL](private-openssl.md)
- [A VM host takes a filtered map, in rounds](filtered-maps.md)
- [A burst slows only its own flow, and no single path slows any](steady-rates.md)
- [Barriers share one table](barriers-share-one-table.md)
- [Barriers for pools and clients, and confirmed stops](barriers-for-pools-and-clients.md)
- [A watch costs nothing for an epoch that does not match it](watches-are-indexed.md)

## Network and operations

- [TLS state per connection](tls-records.md)
- [Name resolution](name-resolution.md)
- [Revocation, CA rotation and token scopes](revocation.md)
- [Health of relays and agents](fleet-health.md)
- [Packaging and the member list outside the log](packaging.md)
- [An expiry fails closed](expiry-fails-closed.md)
- [A refusal hid an applied command](refusal-of-a-repeated-request.md)
- [Certificates from the operator's CA](external-ca.md)
- [The Go client](go-client.md)
- [Identity proofs and instance keys](identity-proofs.md)
- [Scoped reads are filtered below the routes](scoped-reads.md)
- [Listing PGs without delaying a fence](pg-list-and-storage-metrics.md)
- [Release 0.7 beside 0.6 and 0.5](release-0.7.md)

## Tests and measurement

- [Making the simulation find bugs](simulation.md)
- [The fixes of 0.4's bugs under varied reproductions](fixes-under-varied-reproductions.md)
- [Whether the regression tests fail without their fixes](regression-tests-against-0.4.md)
- [The fault test](fault-test.md)
- [Checking freshness, clocks and agents in the fault test](freshness-fault-test.md)
- [Restores, features and peering in the fault test](restore-fault-test.md)
- [The fault test of release 0.3](fault-test-0.3.md)
- [The control loops and upgrades in the fault test](control-loop-fault-test.md)
- [Measuring propagation with 64,000 subscribers on the servers' machine](measurement.md)
- [The example object store and its tests](object-store.md)
- [Baseline](baseline.md)
- [The reference workload after the fan-out work](reference-benchmark.md)
- [Measuring faults, and waiting for subscribers](fault-benchmark.md)
- [Where the time goes in a cell](where-the-time-goes.md)
- [CI runs its stages side by side](ci-side-by-side.md)
- [What mixed clusters of 0.5 and 0.6 still got wrong](mixed-clusters-with-0.5.md)
- [A test of rollbacks, and of two election scenarios](testing-rollbacks-and-elections.md)
- [Testing the witnesses](testing-the-witnesses.md)
- [Retries of the example store add no load](retries-that-add-no-load.md)
- [The cell on separate machines](cell-on-separate-machines.md)
- [Where a cell's commands wait](cell-commit-latency.md)
- [The promises of 0.6, checked against recorded histories](promise-check-0.6.md)

## Bugs

One file for each: who found it, how it showed, its cause, its fix or the failed attempts, and its test.

### Consensus and storage

- [A bare majority takes no write over a link of 30 kB/s](repeated-chunks-on-a-slow-link.md)
- [A bulk write's 5 s started again at each leader](bulk-write-waited-at-each-leader.md)
- [A candidate that needed a stalled disk blocked every election](stalled-candidate.md)
- [A damaged MANIFEST dropped request ids silently](damaged-manifest-dropped-request-ids.md)
- [A damaged members.bin stopped a member](damaged-members-file.md)
- [A download of the log repeated its bytes](log-download-repeated-its-bytes.md)
- [A download restarted without end on a slow link](snapshot-restarted-on-slow-link.md)
- [A full log pipe blocked every role](blocked-log-pipe.md)
- [A joining member keeps asking a source that refuses its snapshot](snapshot-source-with-a-gap.md)
- [A lagging member kept a source with a hung disk or a slow link](catch-up-kept-a-faulty-source.md)
- [A leader that could not commit was never replaced](leader-without-commit-progress.md)
- [A leader with a round trip of 0.6 to 1 s stayed, and its followers turned stale](slow-leader-stayed-below-one-second.md)
- [A learner that never started blocked the recovery of all voters](learner-blocked-recovery.md)
- [A lookup acknowledged a removal while a quorum needed the member](lookup-acknowledged-an-unfinished-removal.md)
- [A loss of data was judged by an outdated configuration](loss-judged-by-old-configuration.md)
- [A mark that was deferred to an agent had no proof (the rest of A2)](deferred-mark-had-no-proof.md)
- [A member that missed replacements never asked the new members](lagging-member-and-new-peers.md)
- [A member with a new disk ignored its updated config.toml](empty-member-ignored-its-updated-config.md)
- [A member without a store crash-looped on a full disk](no-space-for-a-new-store.md)
- [A move by copy ended the quorum while one member was down](move-by-copy-ended-the-quorum.md)
- [A new leader counted voters with stalled disks](new-leader-counted-stalled-voters.md)
- [A power loss erased the evidence of a member's votes](unsynced-progress-mark.md)
- [A removal is acknowledged when its configuration is chosen](removal-acknowledgement.md)
- [A restarted majority waited for its lagging member's history](history-download-delayed-quorum.md)
- [A role that hung after its event loop was not restarted](role-hung-after-its-event-loop.md)
- [A scan ended without an error at a damaged block](scan-ended-at-damaged-block.md)
- [A snapshot download mixed two histories](snapshot-mixed-two-histories.md)
- [A snapshot never finished on a link with a high latency](snapshot-on-a-high-latency-link.md)
- [A stall of its own disk made a member discard its older epochs](disk-stall-abandoned-deferred-epochs.md)
- [A stalled disk blocked the supervisor](stalled-disk-blocked-supervisor.md)
- [A stalled disk exhausted a member's memory](stalled-disk-exhausted-memory.md)
- [A voter that could not defer history blocked a majority](old-voter-blocked-by-a-history-gap.md)
- [A voter that downloaded a snapshot blocked a removal](downloading-voter-blocked-a-removal.md)
- [A2: a high-water mark or a VM client exposed no rollback](mark-made-no-claim.md)
- [A35: any daemon's or agent's key could stop all writes](invented-claim.md)
- [A3: images of a majority started beside their sources](images-of-a-majority.md)
- [A4: copies of a permit started a second cluster](copies-of-a-permit.md)
- [An abandoned history's removal of a member removed a current voter](abandoned-history-removed-a-voter.md)
- [An archived store reverted a rotation](archived-store-reverted-a-rotation.md)
- [An empty sender was recorded as the origin of a snapshot](empty-sender-became-import-origin.md)
- [An epoch from `published.bin` hid the history](recovered-epoch-hid-the-history.md)
- [An export replaced the installed export of another member](export-replaced-another-export.md)
- [An idle cluster keeps the timeouts of slow disks](slow-disk-margin-outlasts-idle-time.md)
- [An outage of the receiver replaced a healthy snapshot sender](outage-replaced-a-healthy-snapshot-sender.md)
- [Equally slow disks refused concurrent writes](slow-disks-refused-concurrent-writes.md)
- [Followers deposed a slow leader and could elect no other](slow-followers-deposed-the-leader.md)
- [Installing a snapshot exceeded a member's memory (S27)](snapshot-installation-exceeded-memory.md)
- [Members that together had every request id could not complete each other](archive-download-discarded-results.md)
- [No election succeeded while round trips exceeded the election timeout](no-election-over-long-round-trips.md)
- [One fast clock erased the request ids of a majority](fast-clock-erased-request-ids.md)
- [One reader of history deposed a leader with a slow disk](history-reads-on-slow-disk.md)
- [One start in 2^20 hid a loss of data](incarnation-block-boundary.md)
- [Only the id range limited the number of learners](unlimited-learners.md)
- [Removals left a majority without request ids](removal-left-majority-without-request-ids.md)
- [RocksDB could report a missing write-ahead log in a healthy store](false-missing-wal.md)
- [S1: a power loss after a runbook destroyed the copied files](copied-files-were-not-synced.md)
- [S2: a member voted on the store of another id](store-of-another-member.md)
- [S3: one start without the data disk made intact stores count as lost](start-without-the-data-disk.md)
- [S4: an export that was extracted over a retired store crash-looped](export-over-a-retired-store.md)
- [The history download gave up epochs that another peer had](backfill-stopped-at-a-trimmed-peer.md)
- [The leader resent its window to a stalled follower in a busy loop](resend-loop-to-stalled-follower.md)
- [The reinstalled first member of a grown cluster started a second history](reinstalled-first-member.md)
- [The rollback of a member's whole directory started a second history](whole-directory-rollback.md)
- [The sources of moved members started again](old-copies-of-moved-members.md)
- [Two kinds of clones still counted as originals (the rest of A3)](clones-shared-a-disk-id.md)
- [Voters with stalled disks counted as responsive](stalled-voters-counted-as-responsive.md)
- [With equal round trips above 0.45 s, one cut link deposed the leader](cut-link-deposed-leader.md)

### Restores and backups

- [`--prefer-cache` revived withdrawn keys after several restores](preferred-cache-revived-keys-in-restore-chains.md)
- [A cluster that was started by mistake made a restore drop an acknowledged log tail](other-bootstrap-dropped-a-log-tail.md)
- [A copy in survivors/ keeps a replaced log entry](survivor-copy-keeps-a-replaced-entry.md)
- [A discarded restore left its denials in `revocations.bin`](discarded-restore-left-its-denials.md)
- [A failed restore had replaced the store](failed-restore-replaced-the-store.md)
- [A lost daemon blocked the example store after a restore](lost-daemon-blocked-a-restored-store.md)
- [A member that missed a restore stopped the restored cluster](old-member-stopped-a-restored-cluster.md)
- [A power loss after a restore ended the restored quorum](restored-store-was-not-synced.md)
- [A primary answered a read after a restore, while its PG was expected to wait](primary-served-before-the-restored-map.md)
- [A reboot during the restore runbook started a member with its old store](reboot-during-restore-runbook.md)
- [A repeated restore deleted a recreated credential](restore-deleted-a-recreated-credential.md)
- [A repeated restore forgot a directory that the first had read](repeated-restore-forgot-a-directory.md)
- [A repeated restore lost the revocations of certificates](repeated-restore-lost-certificate-revocations.md)
- [A repeated restore revived revoked credentials](repeated-restore-revived-credentials.md)
- [A repeated step of the restore runbook renamed running members' stores](repeated-restore-step-renamed-stores.md)
- [A restore accepted a directory of no member](restore-accepted-a-wrong-directory.md)
- [A restore applied a revocation a second time](restore-repeated-a-revocation.md)
- [A restore applied log entries that a later ballot had replaced](restore-applied-a-replaced-log-tail.md)
- [A restore copied a key that another survivor had withdrawn](restore-copied-a-withdrawn-key.md)
- [A restore denied the restoring member's own key](restore-denied-its-own-key.md)
- [A restore did not check its records](restore-did-not-check-records.md)
- [A restore did not copy its member's own store](restore-did-not-copy-its-own-store.md)
- [A restore discarded a newer backup for a cache](restore-discarded-a-newer-backup.md)
- [A restore dropped the owner of a revoked client's fences](restore-dropped-fence-owner.md)
- [A restore from a cache dropped the protection of clients](restore-dropped-client-ownership.md)
- [A restore from a cache kept the results of discarded commands, and lost owners (S7)](restore-from-a-cache-kept-foreign-system-records.md)
- [A restore from before a split aborted the example store's daemons](store-restore-before-split.md)
- [A restore hides a lower `min_size` from daemons that were cut off](store-restore-gap-hides-min-size.md)
- [A restore ignored the end of a survivor's log](restore-ignored-the-log-tail.md)
- [A restore ignored the other branch of a record that both had changed](restore-ignored-the-other-branch.md)
- [A restore ignored the revocation of a credential that came from a cache](restore-ignored-revocations-of-cached-copies.md)
- [A restore miscorrected a log entry](restore-miscorrected-a-log-entry.md)
- [A restore misjudged the history of a cache](restore-misjudged-the-history-of-a-cache.md)
- [A restore missed a deletion in a preferred cache's history](restore-missed-a-preferred-cache-deletion.md)
- [A restore omitted the member that had replaced another](restore-omitted-a-new-member.md)
- [A restore overrode a repetition that no audit trail showed](restore-overrode-an-unaudited-repetition.md)
- [A restore readmitted a removed member](restore-readmitted-a-removed-member.md)
- [A restore repeats a revocation that a cache's history had superseded](restore-repeats-a-revocation-after-a-cache.md)
- [A restore repeats the deletion that an earlier restore's cache showed](restore-repeats-a-cached-deletion.md)
- [A restore revived a daemon's key that a preferred cache had replaced](restore-revived-a-key-after-a-preferred-cache.md)
- [A restore silently skipped a damaged store](restore-skipped-a-damaged-store.md)
- [A restore took an empty cluster for revocations](restore-took-an-empty-cluster-for-revocations.md)
- [A restore took an inherited absence for a new deletion](restore-took-an-inherited-absence-for-a-deletion.md)
- [A restore took every lower epoch for an ancestor (S6)](restore-took-a-lower-epoch-for-an-ancestor.md)
- [A restore with a cache revived a lifted fence](restore-with-a-cache-revived-a-lifted-fence.md)
- [A restore with a slow clock reused numbers](restore-with-a-slow-clock-reused-numbers.md)
- [A restore withdrew clients that a preferred cache's history never had](restore-withdrew-clients-after-a-preferred-cache.md)
- [A restored cluster needed all its members](restore-needed-all-members.md)
- [A restored map exceeded its budget](restore-exceeded-the-budget.md)
- [A second restore dropped a fence that had been repeated after the first](second-restore-dropped-a-repeated-fence.md)
- [A survivor joined a restore that lacked its pending entry (S5)](survivor-dropped-a-pending-entry.md)
- [After a restore, the example store took an added daemon's new disk for an answer](store-added-daemon-with-a-replaced-disk.md)
- [An interrupted restore had changed the member](interrupted-restore-changed-the-member.md)
- [Daemons that were added after the backup blocked the example store](store-new-daemons-after-restore.md)
- [Eight answers hid the shorter branch of a fork (the rest of S6)](answers-displaced-the-shorter-branch.md)
- [Empty members adopted the history of a member that missed a restore](empty-members-adopted-an-abandoned-history.md)
- [Idle and replaced disks blocked the example store after a restore](store-idle-and-replaced-disks-after-restore.md)
- [No PG peered after a restore](restore-blocked-peering.md)
- [Step 2 of the restore could not be repeated after a refusal](refused-restore-step-was-not-repeatable.md)
- [The file of `--remove-keys` failed to import, or revived keys (S48)](file-of-removed-keys-was-wrong.md)
- [The restore runbook copied a link in place of the data](runbook-copied-a-link-to-the-data.md)
- [The restore runbook repeated fences before replacements](restore-runbook-fenced-before-replacements.md)
- [The retention deleted good backups, and a stale one misdated the loss (S8)](retention-deleted-good-backups.md)
- [The status page's Pause showed an error after a restore](paused-epoch-list-failed-after-restore.md)

### Upgrades

- [A finalization and a budget passed their checks for lack of evidence](checks-without-evidence.md)
- [A finalization was refused for a relay that had just been upgraded](finalization-refused-for-stopped-relay.md)
- [A member of 0.4 with the highest id prevents elections over long round trips](old-member-blocks-long-election.md)
- [A member of another release refused the retry of a finalization](finalization-retry-refused-by-other-release.md)
- [A member without a majority deposed a leader of 0.4 for each `daemon.mark_lost`](takeover-without-a-majority.md)
- [A rollback to 0.4 lifts the restriction of an enroller's agent](rollback-ignores-session-proofs.md)
- [An empty member restarts its download when a sender of release 0.4 changes](old-sender-change-restarts-download.md)
- [An import that is resumed across a finalization repeats batches](import-resumed-across-a-finalization.md)
- [An import that the tool of 0.4 started after the finalization was applied again](import-by-the-old-tool-after-a-finalization.md)
- [An upgraded member with a full file system stopped voting](epoch-file-needed-free-space.md)
- [An upgraded store confirmed revocations that no majority had recorded](upgraded-store-confirmed-revocations.md)
- [Before the finalization, a cluster operation followed its token's revocation](revoked-admin-before-finalization.md)
- [Before the finalization, a restarted majority waited for the whole history](pending-upgrade-delayed-quorum.md)
- [Release 0.2 accepts a daemon that serves by peering, and needs `force` during its upgrade](old-programs-before-a-rollback.md)
- [The check of features passed behind a cut link under a leader of 0.4](feature-check-under-an-old-leader.md)
- [The owner of a fence went stale across a rollback to 0.4](fence-owner-outlived-a-rollback.md)
- [`module_interpreted` outlasted the finalization](interpreter-warning-outlasted-finalization.md)

### Poison and quarantine

- [A canary's restart caused a false hash mismatch](merged-delta-behind-mirror.md)
- [A full disk disabled the quarantine](full-disk-disabled-the-quarantine.md)
- [A hung canary stopped the feed, and health stayed `ok`](hung-role-was-not-restarted.md)
- [A key that was denied during a hold stayed valid](denied-key-during-a-hold.md)
- [A new leader gave each principal its full budget for poison](new-leader-forgot-fault-tokens.md)
- [A record that failed native code was committed](committed-record-failed-native-code.md)
- [A trial hung on an inherited lock of tcmalloc](trial-polled-an-inherited-lock.md)
- [A trial ran the application's `pthread_atfork` handlers](trial-runs-fork-handlers.md)
- [After `repair --delete`, no later release could restore or finalize the map](repair-left-dangling-references.md)
- [Looping commands in the log blocked a restart (S28)](poison-backlog-blocked-a-restart.md)
- [The check of the writes ignored the rest of the map](write-check-ignored-the-map.md)
- [The check of the writes rejected a valid batch](write-check-rejected-valid-batch.md)
- [The library trusted a trial helper with other code (S49)](trial-helper-with-a-longer-greeting.md)
- [The list of tokens faulted on valid tokens (part of S33)](token-list-kept-every-pool.md)
- [The poison of several tokens occupied all of a gateway's workers](poison-of-several-tokens-occupied-all-workers.md)
- [The retry of a poison command could be refused forever](repeated-poison-was-refused-forever.md)
- [The search for a rack exceeded a request's fuel (S33, in part)](search-for-a-rack-exceeded-its-fuel.md)

### Barriers and fences

- [`--ttl 6M` meant six minutes](duration-in-months.md)
- [`clustermapctl` printed a fenced client like an unfenced one](fenced-client-printed-as-unfenced.md)
- [A barrier counted daemons that could not stop a lost process](barrier-counted-daemons-without-lost-epoch.md)
- [A barrier ignored a deleted pool (S22)](barrier-ignored-a-deleted-pool.md)
- [A barrier never succeeded after an agent's mirror led its feed](barrier-after-leading-mirror.md)
- [A barrier skipped a pool that had changed its device class](barrier-skipped-a-moved-pool.md)
- [A barrier succeeded while daemons that were declared stopped still served](barrier-after-declared-stop.md)
- [A barrier took a deferred epoch for a trimmed one](barrier-took-deferred-epoch-for-trimmed.md)
- [A batch of fence removals exceeded its fuel](fence-removals-exceeded-the-fuel.md)
- [A confirmed stop among daemons of 0.5 let a fenced instance write (A5)](confirmed-stop-among-daemons-of-0.5.md)
- [A fast clock refused a fence beside a token](disputed-clock-refused-fences.md)
- [A fence of a host's former address denied its subscribers](former-agent-address.md)
- [A fence of an agent's earlier secondary address was ignored](secondary-agent-address.md)
- [A fence's coverage relied on a blocklist entry that expires](fence-coverage-relied-on-an-expiring-entry.md)
- [A fenced client behind a stale relay was never told](denial-behind-stale-relay.md)
- [A history page carried the epoch that fenced its receiver](history-page-with-fencing-epoch.md)
- [A member with quorum admitted a fenced instance while its canary was paused](paused-canary-admitted-a-fenced-instance.md)
- [A reader could block every barrier of a member](reader-blocked-barriers.md)
- [A repeated fence expired at its commit](repeated-fence-expired-at-its-commit.md)
- [A store with a trimmed audit trail revived a lifted fence](restore-revived-a-lifted-fence.md)
- [A token lifted the fences of another pool's revoked client](pool-scope-ended-at-revocation.md)
- [A writer without a location escaped the wait for a fence (S20)](unlocated-writer-escaped-a-fence.md)
- [An instance on another host than its assignment survived the fence (A6, S21, S31)](instance-on-another-host-survived-a-fence.md)
- [An orchestrator lifted the fence of a host (A10)](orchestrator-lifted-a-host-fence.md)
- [Any blocked PG failed every barrier](blocked-pg-failed-every-barrier.md)
- [Any orchestrator could lift the fences of a revoked client](revoked-client-fences-lifted.md)
- [Barriers failed after a replica's restart and after a cancelled boot (S41)](barriers-after-a-restart.md)
- [Barriers failed while most daemons were down and one was marked lost](stopped-majority-blocked-barriers.md)
- [Misplaced instances were not reported, or not denied (T40, T41)](misplaced-instances-were-not-reported.md)
- [One cut link between followers failed their barriers](barrier-behind-cut-link.md)
- [Poison for one client starved the fences of its principal](poison-starved-the-fences-of-its-principal.md)
- [Repeating the start of a migration gave the source the target's host](repeated-migration-command-moved-the-source.md)
- [Running subscribers missed their fences during a hold (A25)](running-subscribers-missed-fences-in-a-hold.md)
- [Successive boots or removals starved every barrier](successive-boots-starved-barriers.md)
- [The check's placements delayed fences and rejected valid pools](placement-check-delayed-fences.md)
- [The Python `BlocklistEntry` lacked a field of the schema](python-record-lacked-fence-ttl.md)
- [Two processes wrote to an exclusive namespace (A26)](two-processes-wrote-an-exclusive-namespace.md)
- [With the token in a pipe, `--wait` failed after applying a fence](token-pipe-was-read-twice.md)

### Liveness and guards

- [600 failure reports made five epochs](five-failure-epochs.md)
- [A daemon's only process reported that it was replaced](boot-on-stale-map-reported-replaced.md)
- [A daemon's regular status interval counted as a hang](regular-status-interval-counted-as-hang.md)
- [A damaged pool record overflowed the count of PG copies](pool-copy-count-overflowed.md)
- [A delayed shutdown notice was lost](delayed-shutdown-was-lost.md)
- [A delayed status report replaced a newer one](delayed-report-replaced-a-newer-one.md)
- [A delayed withdrawal left its failure report in force](delayed-withdrawal-was-ignored.md)
- [A down majority waited for an isolated minority (A17, K64)](down-majority-stayed-down.md)
- [A guard refused safe commands after the controller skipped epochs](guard-refused-after-a-snapshot.md)
- [A higher min_size stopped a degraded PG](raised-min-size-stopped-io.md)
- [A hold of placement always lasted its full 2 s (T50)](placement-hold-outlasted-its-command.md)
- [A host that lost its data network stayed up](isolated-host-stayed-up.md)
- [A lasting latency hid the age of notices](lasting-latency-hides-notice-age.md)
- [A new leader booted isolated daemons](new-leader-booted-isolated-daemons.md)
- [A new leader counted dead daemons as copies](new-leader-counted-dead-daemons.md)
- [A new leader marked the only peer of an isolated rack down](new-leader-lacked-failed-links.md)
- [A new leader started its own four failure epochs](new-leader-restarted-failure-batches.md)
- [A notice's origin time overflowed before the agent's first answer](notice-time-before-first-ping.md)
- [A partitioned site saturated the controller (S51)](redundant-failure-reports.md)
- [A paused agent got its healthy daemon marked down](hung-agent-marks-daemon-down.md)
- [A pool that had left its daemons blocked no erasure](moved-pool-counted-as-unplaced.md)
- [A process that was paused during its boot took the id back](paused-boot-takes-id-back.md)
- [A rack without PGs counted as cut off](rack-without-pgs-counted-as-cut-off.md)
- [A rack's relay dropped the boot of a daemon that it had admitted](rack-relay-dropped-boot-without-features.md)
- [A rejected mark-out delayed other changes of placement (T53)](rejected-mark-out-kept-its-turn.md)
- [A relay of 0.4 hid the age of a notice](old-relay-hid-the-age-of-a-notice.md)
- [A report of an earlier interval counted again](report-of-an-earlier-interval.md)
- [A report that began while its sender was down never counted](void-failure-reports.md)
- [A restarted daemon inherited its predecessor's hang timer](restarted-daemon-inherited-hang-timer.md)
- [A restore did not notice a write-ahead log that read as empty](restore-missed-an-emptied-log.md)
- [A small new disk was marked in without a judgement (T52, the rest of A12)](small-new-disk-was-marked-in-unjudged.md)
- [An earlier report confirmed those of an isolated rack](earlier-report-confirmed-an-isolated-rack.md)
- [An ignored status report left the earlier one in force](delayed-status-report-left-earlier-one.md)
- [An inactive PG cleared its pool's quota flag](inactive-pg-cleared-quota-flag.md)
- [An isolated host was never marked out (S43)](isolated-host-was-never-marked-out.md)
- [An isolated rack with few peer racks marked them down](pool-peers-marked-down.md)
- [An isolated rack with most of the hosts stayed up](largest-rack-stayed-up.md)
- [Daemons that hung but sent beacons stayed up](hung-daemons-stayed-up.md)
- [Delayed notices counted as current](delayed-notices-counted-as-current.md)
- [Evidence survived a change of placement](evidence-ignored-placement.md)
- [Failed daemons that stayed up counted as copies](failed-daemons-counted-as-copies.md)
- [Forced moves starved automatic mark-outs and mark-ins (T51)](forced-moves-starved-the-controller.md)
- [Lowered weights evaded the 75% minimum](restored-weights-evaded-the-in-ratio.md)
- [Moves that the capacity guard did not judge (S17, A12)](moves-that-the-guard-did-not-judge.md)
- [One pool stalled the capacity guard, and one dry run exhausted its memory (S18)](unplaceable-pool-stalled-the-guard.md)
- [One report within a rack confirmed those of an isolated rack](one-report-within-a-rack-confirmed-an-isolated-rack.md)
- [Reports without a proof counted too soon, or never (A15, A16)](reports-without-a-proof.md)
- [The capacity check took an erasure shard for a whole copy](capacity-check-overestimated-erasure-pools.md)
- [The healthy side of a partition was marked down](healthy-side-marked-down.md)
- [The mark-out hid PGs below `min_size` (S38)](mark-out-hid-pgs-below-min-size.md)
- [The usage model forgot what it knew (S16, A11, A13, R4)](usage-model-forgot-what-it-knew.md)
- [Three commands evaded the guards on the map](commands-evaded-map-guards.md)
- [Three remedies for full disks failed (S19)](remedies-for-full-disks-failed.md)
- [Two faults at once marked healthy racks down](two-faults-marked-healthy-racks-down.md)
- [Two maintenances could cover one PG](maintenance-outlasts-its-check.md)
- [Two paused followers got running daemons marked down (S34)](standby-on-a-second-failed-member.md)
- [Without reports, commands went below min_size](min-size-without-reports.md)

### The example store and peering

- [`DaemonPgs` missed an interval within a gap](daemon-pgs-after-gap.md)
- [`snapshot purge` verifies nothing (A36, open)](purge-verifies-nothing.md)
- [A daemon of the example store answered for the previous owner of its port](store-reused-address.md)
- [A declaration of loss names one disk (A1)](declaration-names-one-disk.md)
- [A disk snapshot overwrote an intact copy in the example store](store-disk-snapshot.md)
- [A drain dropped the shards of pinned PGs (S12)](drain-dropped-pinned-shards.md)
- [A PG of the example store never peered after a long wait](store-current-interval-was-trimmed.md)
- [A read error truncated the example store's journal](store-journal-read-error.md)
- [A removed daemon kept serving by peering](denied-daemon-kept-serving.md)
- [A repeated import was unprotected (the kind of S11)](repeated-import-was-unprotected.md)
- [An acting set stayed longer than a lowered size](acting-set-longer-than-size.md)
- [An imported disk holds data before its first boot (S11)](imported-disks-hold-data.md)
- [An old copy blocked a PG of the example store](store-old-copy-blocks-peering.md)
- [Large objects blocked the example store's backfill](store-large-objects.md)
- [PGs left pins that placement cannot complete (the kind of S12)](pgs-left-pins-that-placement-cannot-complete.md)
- [PGs stalled for a whole outage if their daemons held different epochs (S40)](outage-with-unequal-epochs.md)
- [Removals forgot disks with data (S9)](removal-forgot-disks-with-data.md)
- [Returned daemons and disks stayed unused (S42, and S43 in part)](returned-disks-stayed-unused.md)
- [The example store accepted another daemon's disk](store-exchanged-disks.md)
- [The example store discarded writes that it held (S10)](store-discarded-held-writes.md)
- [The example store judged unknown intervals by the current map](store-unknown-intervals-used-the-current-map.md)
- [The example store read an old value after the replace of a running primary](store-lease-of-replaced-primary.md)
- [The library applied an acting set that was decided 256 changes ago](acting-request-after-256-changes.md)
- [Trimming outran the example store's search for past intervals](store-trimming-outran-peering.md)

### Agents, relays and the library

- [`fetch_past_map` denied an epoch that another member retained (S38)](past-map-denied-a-retained-epoch.md)
- [A cache that lost its unsynced writes without a reboot went backwards](cache-loses-unsynced-writes.md)
- [A cache write beyond `RLIMIT_FSIZE` ended a C application](cache-write-raised-sigxfsz.md)
- [A cache's new snapshot deleted the deltas that followed it](snapshot-unlinked-open-segment.md)
- [A cached client did not open at a thread limit](cache-required-a-thread.md)
- [A child that was forked during a thread's exit hung in OpenSSL](fork-during-thread-exit.md)
- [A client in a global variable crashed at exit](global-client-at-exit.md)
- [A client whose sections changed never left a stale relay](changed-sections-behind-stale-relay.md)
- [A client with a cache went back to an older epoch behind another agent (C1)](deferred-mark-trusted-another-agent.md)
- [A client with a restricted grant could not load its own cache](cache-with-restricted-grant.md)
- [A direct client never received a section that its grant gained](widened-grant-at-direct-client.md)
- [A failed allocation in a sending call left a C client stale](sending-call-without-memory.md)
- [A failed history read disconnected the agent every 5 s](history-read-disconnects-agent.md)
- [A forked child kept the cache's lock](forked-child-keeps-cache-lock.md)
- [A forked child's new client deadlocked](forked-child-inherited-held-locks.md)
- [A fresh map lacked a requested section](fresh-map-lacked-section.md)
- [A full cache disk prevents the first start](full-cache-disk-prevents-start.md)
- [A killed library's successor had no cached map without the mark's copy](successor-lacked-mark-copy.md)
- [A lack of memory during the first connection ended the application](first-connection-without-memory.md)
- [A leader with a round trip of 1 to 5 s left every subscriber stale](lasting-latency-of-the-leader.md)
- [A library call in an exit handler overwrote the heap](library-call-in-exit-handler.md)
- [A listening member greeted as fresh](greeting-of-a-listening-member.md)
- [A malformed hello blocked a relay on a full log pipe](protobuf-bypassed-the-log-queue.md)
- [A name server ended a C application with SIGPIPE](name-server-raised-sigpipe.md)
- [A null element of `addresses` restarted a daemon's connections](null-address-restarted-connections.md)
- [A past map could end the application](past-map-ran-without-a-trial.md)
- [A past map failed with a false hash mismatch](past-map-after-narrowed-grant.md)
- [A past map mixed records of two epochs (C7)](past-map-mixed-epochs.md)
- [A polled Python subscriber stayed stale, or leaked (C9)](polled-python-subscriber.md)
- [A Python subscriber missed the sections of a widened grant (S36)](python-missed-a-widened-grant.md)
- [A rack's relay exceeded its request limit](rack-relay-request-limit.md)
- [A relay offered an older epoch after a power loss](older-epoch-after-power-loss.md)
- [A repair left the indexes and totals of a deleted record](repair-left-stale-indexes.md)
- [A request for a past map was lost after a lack of memory](past-map-lost-without-memory.md)
- [A round hid a change without `has_gap` (A23)](round-hid-a-change-without-a-gap.md)
- [A signal during a start disabled the cached map](signal-during-cached-start.md)
- [A silent relay process counted as having no subscribers](silent-relay-counted-as-empty.md)
- [A stale relay's admission cleared a denial](denial-cleared-by-stale-relay.md)
- [A stalled cache disk stopped a direct subscriber's epochs](stalled-cache-disk.md)
- [A standalone relay forwarded a session whose proof it had not verified](relay-forwarded-unproved-session.md)
- [After a write error, an idle cache stayed empty](cache-after-write-error.md)
- [An agent that was cut off for 7 days admitted nobody](expired-agent-credential.md)
- [An agent without memory took any rewrite of a record for its repair](rewritten-record-counted-as-repaired.md)
- [An agent's lack of memory stranded its subscribers](agent-without-memory-stranded-subscribers.md)
- [An application's `pthread_atfork` handler deadlocked with the library's](fork-handler-deadlock.md)
- [An application's fork() blocked the library's event loop](concurrent-fork-blocked-trial.md)
- [An edited process count made a member look silent](edited-relay-process-count.md)
- [An empty high-water mark counted as epoch 0](empty-high-water-mark.md)
- [An update hid a change of the subscriber's sections](changed-sections-without-gap.md)
- [An update omitted changed daemons and pools (C8)](update-omitted-changed-ids.md)
- [Bulk writes let the slowest rack's daemons turn stale](slow-rack-turns-stale.md)
- [Cancelling a thread in `fork()` deadlocked the library](cancelled-fork-deadlocked-the-library.md)
- [Copies of high-water marks accumulated in shared memory](mark-copies-accumulated.md)
- [Health was `ok` while a member's relay process hung](silent-member-roles.md)
- [Names that the host resolves did not resolve](slow-name-server.md)
- [One slow host limited all bulk writers](slow-host-limited-writers.md)
- [Past maps failed at once while one member was cut off](past-map-from-lagging-member.md)
- [Paused subscribers detach the others from an agent with a low descriptor limit](paused-subscribers-exhaust-descriptors.md)
- [Paused subscribers each keep a copy of the map](paused-subscribers-keep-maps.md)
- [Reads of past epochs disconnected a rack's relay](history-reads-disconnected-a-rack-relay.md)
- [Subscribers stayed off their agent (S46)](subscribers-stayed-off-their-agent.md)
- [The library ended its application when OpenSSL lacked memory](openssl-allocation-failure.md)
- [The library needed memory to recover from a lack of it](recovery-needed-memory.md)
- [The library wrote log lines to the application's standard output](library-logs-to-standard-output.md)
- [The newest map ended a direct subscriber at every start](newest-map-crash-looped-application.md)
- [The successor of a killed client had no map in an outage (S44)](killed-client-had-no-map-in-an-outage.md)

### Credentials

- [`tokens.bin` lost revocations](token-file-lost-revocations.md)
- [A backward step of the clock admitted an expired token](clock-step-admitted-an-expired-token.md)
- [A client showed an owner, but was not protected](owner-without-protection.md)
- [A failed certificate reload was only logged](silent-certificate-reload-failure.md)
- [A failed write of the cached revocations was never repeated](failed-revocation-write-was-dropped.md)
- [A fast clock rejected the rotation of a valid token](fast-clock-rejected-rotation.md)
- [A leader with a fast clock rejected a valid token for good](disputed-leader-clock-rejected-a-token.md)
- [A long poll outlived its token and its quorum](long-poll-outlived-token.md)
- [A malformed deny list left a running subscriber without a source](malformed-deny-list-at-reconnection.md)
- [A member reloaded a certificate that its own CA file rejects](untrusted-certificate-was-reloaded.md)
- [A member voted with another member's certificate](other-members-certificate.md)
- [A member without quorum denied a valid token](stale-node-denied-a-credential.md)
- [A moved member that had booted kept its old certificate](moved-member-kept-its-old-certificate.md)
- [A node reloaded a certificate for another host or relay](certificate-for-another-node-was-reloaded.md)
- [A paused or stale gateway judged tokens by its own clock](stale-gateway-used-own-clock.md)
- [A process at its descriptor limit kept its previous authorities](authorities-needed-a-descriptor.md)
- [A rack's relay blocked features, and an enroller's agent spoke for daemons](invented-sessions-and-enrolled-agents.md)
- [A repeated token command called an invalid secret valid](repeated-token-command-printed-an-invalid-secret.md)
- [A revocation was acknowledged before its recording](revocation-acknowledged-before-recording.md)
- [A revocation was rejected on a full map](revocation-rejected-on-a-full-map.md)
- [A revoked admin token still changed the cluster](revoked-admin-changed-cluster.md)
- [A revoked mapping received records after a compaction](mapping-after-compaction.md)
- [A revoked token followed the audit trail on a member with a stalled disk](revoked-token-followed-audit-trail.md)
- [A scoped token learned other tokens' names, and its import never ended (S26)](scoped-token-learned-other-tokens.md)
- [A scoped watch judged past changes by the current records (S25)](scoped-watch-used-current-records.md)
- [A short pause refused every token with an expiry](short-pause-refused-valid-tokens.md)
- [A subscriber at its descriptor limit ignored the deny list](deny-list-needed-a-descriptor.md)
- [A subscriber without the topology section ignored revocations](revocations-without-topology.md)
- [A tenant granted itself a shared pool (A27)](tenant-granted-itself-a-shared-pool.md)
- [A tenant removed another's snapshots (A9)](tenant-removed-snapshots-of-another.md)
- [A token for one pool took over a client without pools (S23)](pool-token-took-over-client-without-pools.md)
- [An agent kept the credential of a removed standby](agent-kept-credential-of-removed-standby.md)
- [An enroller changed the rack of an existing agent](enroller-changed-agent-rack.md)
- [An idle cluster with slow disks refused key denials and removals](slow-disks-refused-key-denial.md)
- [An interrupted `token rotate` lost the new secret](interrupted-rotation-lost-secret.md)
- [An old cache revived a replaced key](old-cache-revived-a-replaced-key.md)
- [Any certificate of an external root was a member (A24)](any-certificate-of-the-root-was-a-member.md)
- [Cancellations and acknowledged revocations waited for a new `tokens.bin`](cancellation-waited-for-the-token-file.md)
- [Nothing warned before an intermediate CA expired (R2)](intermediate-ca-expired-unnoticed.md)
- [One member's clock decided an agent credential's lifetime](agent-credential-used-one-clock.md)
- [Scrapes without a token occupied all connections (S24)](scrapes-occupied-all-connections.md)
- [The cache's list of revocations had no checksum](cached-revocations-had-no-checksum.md)
- [The Go client did not follow a rotated CA's link (A37)](go-client-did-not-follow-ca-link.md)
- [The printed `command cancel` failed after the rotation of its own token](cancel-hint-after-own-rotation.md)
- [The recording of revocations failed silently](recording-of-revocations-failed-silently.md)
- [The replacement of a daemon's disk could register the old key](disk-replacement-reused-the-key-file.md)
- [The retry of an acknowledged revocation got `unknown` without quorum (partly open)](acknowledged-revocation-became-unknown.md)
- [The timeout of a revocation named no member](unconfirmed-revocation-named-no-member.md)
- [The token limit counted previous secrets, and blocked `token recover`](token-limit-counted-secrets.md)
- [The wrong commands waited for tokens.bin](wrong-commands-waited-for-the-token-file.md)
- [Tokens were judged by an uncertain time](token-expiry-by-uncertain-clocks.md)
- [Wrong errors at resource limits, and an empty key file](wrong-errors-at-resource-limits.md)

### The gateway and health

- [`disk_low` omitted the member's directory and `run/`](disk-low-omitted-the-member-directory.md)
- [`lost_epoch` was below the epoch of `daemon.mark_lost`](lost-epoch-below-command.md)
- [`memory_limit_low` showed only on the affected member](memory-warning-was-not-shared.md)
- [A cancellation answered `rejected`, and the command was then applied](cancellation-rejected-then-applied.md)
- [A cancellation's 5 s started again](cancellation-waited-twice.md)
- [A crash loop left health `ok`](crash-loop-left-health-ok.md)
- [A cut-off member denied an acknowledged epoch](stale-member-denied-an-epoch.md)
- [A failed lookup of the request id made a refusal final](failed-lookup-made-a-refusal-final.md)
- [A list of the latest epochs ended at 1,000](latest-epochs-limited-to-one-page.md)
- [A refused raise of the budget had status 409](refused-budget-had-status-409.md)
- [A retry whose request id was trimmed was applied again](retry-after-trimming.md)
- [A reused pool id changed a past epoch](reused-pool-id-changed-a-past-epoch.md)
- [A stalled disk blocked `/metrics`](disk-stall-blocked-metrics.md)
- [A stalled lookup of a request id could skip the archive](stalled-lookup-skipped-the-archive.md)
- [A timeout in the leader's queue was answered `unknown`](batched-queue-timeout-was-unknown.md)
- [An applied command was answered `refused`](applied-command-answered-refused.md)
- [An outage between a command's timestamp and its commit](outage-between-proposal-and-commit.md)
- [Dry runs wrote version 0](dry-run-wrote-version-zero.md)
- [Health showed no `slow_disk` while a majority's disks stalled](stalled-majority-hid-slow-disk.md)
- [One principal's reads of a result disconnected the gateway](result-reads-disconnected-gateway.md)
- [One slow plan blocked every plan of a member](slow-plan-blocked-planner.md)
- [One stale member suppressed `ClustermapRackDown`](stale-member-suppressed-rack-alert.md)
- [Propagation and the status page misled (S39)](propagation-and-page-misled.md)
- [The audit trail since a time omitted commands after a backward step of the timestamps](audit-search-after-a-timestamp-step.md)
- [The rename of a pool changed past epochs](pool-rename-changed-past-epochs.md)
- [The retry of an applied cluster operation was refused](cluster-operation-retry-refused.md)
- [Two false answers of `request_id_reused`](false-request-id-reused.md)

### Tools and the REST clients

- [`apply` pruned without a confirmation, and reverted revocations](state-files-reverted-revocations.md)
- [`clustermapctl` altered or dropped what was typed](clustermapctl-altered-input.md)
- [`clustermapd repair` warned of stale indexes although it had rebuilt them](repair-warned-after-a-leader-change.md)
- [`history` hid a deletion after another pool took the name](history-hid-a-deletion-after-a-rename.md)
- [`history` omitted authors, deletions and its staleness](history-omitted-authors.md)
- [`member wait` ignored `history_incomplete`](member-wait-ignored-incomplete-history.md)
- [`member wait` returned while subscribers were disconnecting](member-wait-ignored-disconnections.md)
- [`undo` compared a pool's current name with former ones](undo-ignored-former-pool-names.md)
- [`undo` computed a fence's TTL by the local clock](undo-shortened-a-fence.md)
- [`undo` deleted a pool that nobody had reported empty](undo-deleted-unreported-pool.md)
- [`undo` dropped the owner of a fence](undo-dropped-fence-owner.md)
- [`undo` failed after a later command that changed nothing](undo-counted-a-command-without-effect.md)
- [`undo` lifted the restriction of an enroller's agent](undo-lifted-an-agents-restriction.md)
- [`undo` moved a host before it removed the flag of its rack](undo-moved-a-host-before-its-flag.md)
- [`undo` restored a record for a reused id or name](undo-wrote-to-a-reused-id.md)
- [`undo` shortened a fence whose commit an outage had delayed](undo-shortened-a-delayed-fence.md)
- [`undo` succeeded without restoring a field](undo-did-not-check-its-result.md)
- [`undo` succeeded without restoring exactly its command](undo-was-inexact.md)
- [A drain of daemons in maintenance ignored the step limit](drain-in-maintenance-ignored-steps.md)
- [A malformed deny list made the Python client keep a retired CA](python-client-kept-retired-ca.md)
- [A new import counted its own batches as resumed](new-import-counted-as-resumed.md)
- [A rebalance respects the limit of open attempts](rebalance-at-the-attempt-limit.md)
- [A repeated `undo` reported an applied request as rejected](undo-reported-applied-as-rejected.md)
- [A repeated import applied earlier batches again](import-applied-batches-again.md)
- [A resumed import restored a removed daemon with the key of `daemon.replace`](import-restored-a-replaced-key.md)
- [A resumed import succeeded although a fence of its file was missing](import-ignored-a-missing-fence.md)
- [A retry without quorum exited with 5 instead of 6](retry-without-quorum-exited-with-5.md)
- [A8: snapshot ids repeated Ceph's, and its blocklist was dropped](snapshot-ids-repeated-those-of-ceph.md)
- [After a leader change, `daemon drain` skipped its capacity limit](drain-skipped-capacity-after-failover.md)
- [An applied handover raised an error that says that nothing is in the log (S37)](applied-handover-raised-unavailable.md)
- [An import resumed, or deleted, the progress of another file from its path](import-resumed-another-file.md)
- [An import with an edited line granted a revoked client again](edited-import-restored-a-client.md)
- [An import with an edited line overwrote a later change](edited-import-overwrote-a-later-change.md)
- [An import with another token repeated an interrupted batch](import-repeated-an-interrupted-batch.md)
- [One import deleted the progress of another from the same path](imports-from-one-path-shared-progress.md)
- [Python listed epochs twice for a scoped token](python-listed-epochs-twice.md)
- [Python's `get_object_mapping` gave a wrong PG for a `str`](text-object-name-gave-a-wrong-pg.md)
- [R3: erasure plugins, full ratios, `pausewr`, `inf` and namespaces of Ceph](conversion-dropped-codes-and-ratios.md)
- [S13: the conversion misread CRUSH trees and rules](conversion-misread-crush-trees-and-rules.md)
- [S14: the conversion pinned missing shards against the rule](conversion-filled-gaps-against-the-rule.md)
- [S15: `apply` deleted the overrides that its file listed](apply-deleted-listed-overrides.md)
- [S15: `undo` omitted deferred deletions, and took a restore for a flag](undo-omitted-deferred-deletions.md)
- [S15: the repetition that `import` asked for applied the file twice](import-was-repeated-after-its-closing.md)
- [S33, S38 and S48: `export`, `diff` and `apply` in less common states](state-files-at-the-limits.md)
- [The balancer stopped 1.14 PGs from a share](balancer-stopped-early.md)
- [The checkpoint of an import blocked it](import-checkpoint-blocked-imports.md)
- [The fill of a failed host ignored its step limit](fill-of-failed-host-ignored-steps.md)
- [The first step of a fill returned every overridden PG](fill-returned-overridden-pgs-at-once.md)
- [The Go client altered strings, and repeated Python's old bugs (S35, S47)](go-client-altered-and-repeated-data.md)
- [The largest daemons could be drained together in small steps](largest-daemons-shrank-together.md)
- [The last step of a drain moved every overridden PG](drain-moved-overridden-pgs-at-once.md)
- [The Python client drew final conclusions from partial answers](python-client-gave-up-on-other-members.md)
- [The Python client forgot its deny list](python-client-forgot-deny-list.md)
- [The Python client raised a bare `OSError` for an applied write](python-client-at-resource-limits.md)
- [The Python client read another process's response](python-client-read-another-process-response.md)
- [The Python subscriber swallowed a signal and lost a record](python-subscriber-swallowed-signal.md)
- [The repetition of an incomplete import restored credentials](incomplete-import-restored-credentials.md)
- [The reversal of a drain ignored the step limit](drain-runbook-filled-before-mark-in.md)
- [The status page showed outdated values as current](status-page-outdated-values.md)

### Tests and tools of measurement

- [CI exceeded its time budget](ci-exceeded-its-time-budget.md)
- [CI upgraded only from release 0.2](ci-upgraded-only-from-0.2.md)
- [Four tests failed on a loaded machine](tests-failed-on-a-loaded-machine.md)
- [Open bugs that were found while 0.7 was made (T1 to T6)](open-finds-of-0.7.md)
- [The fault test tolerated what the manual forbids](fault-checks-were-loosened.md)
- [The simulator's own flags made its overrides unsafe](simulator-flags-made-overrides-unsafe.md)
- [The tests of an unknown field used a declared one](unknown-field-test-used-declared-slot.md)
- [The upgrade test required an attachment that the library refuses](upgrade-test-required-a-refused-agent.md)
- [Three expected failures depended on one attempt](expected-failures-depended-on-one-attempt.md)
- [Where the documents promised less than the brief, or contradicted each other](promise-discrepancies.md)
