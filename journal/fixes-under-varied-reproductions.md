# The fixes of 0.4's bugs under varied reproductions

A model that wrote none of these fixes varied the scripts that had shown the bugs. It chose those whose files named no independent
tester. Each variation ran once unless its row says otherwise, on the real programs and a loaded machine, without members of 0.4.
The last column says whether the same variation breaks release 0.4.0. Where it does not, or was not run, a pass shows little.

Two variations lost data, and both are fixed: [17 changes of a device class](moved-pool-counted-as-unplaced.md), and
[`undo` right after a write](undo-deleted-unreported-pool.md).

| Fix | Variation | Result | Breaks 0.4.0 |
| --- | --- | --- | --- |
| [Forked Python client](python-client-read-another-process-response.md) | 150 children, each with a grandchild, while four threads write on the same client | All 4,820 fences applied | One child hung |
| [Progress mark](unsynced-progress-mark.md) | After a power loss, the newest write-ahead log is deleted, loses its last grant, or loses all 40 while `progress.bin` is deleted or zeroed | No quorum with the two lagging members; 40 of 40 with all five | Last grant: yes. Deleted mark: no |
| [Directory rollback](whole-directory-rollback.md) | The snapshot follows SIGKILL, and the member crashes again before the commands | 50 of 50 kept | No quorum afterwards |
| [Empty cluster before a restore](restore-took-an-empty-cluster-for-revocations.md) | Two empty clusters in turn overtake the backup, and revoke a client and a token of the same names; with and without their stores | The backup's clients and token kept | Yes |
| [Moved pool](moved-pool-counted-as-unplaced.md) | A pool without a class gets one; the daemons stop and the member restarts | Erasure refused | Yes |
| | 20 forced changes of the pool's class, or of its daemons' | **Every copy removed without `force`.** Refused after the fix | Not run |
| [Report of an earlier interval](report-of-an-earlier-interval.md) | The PG returns to paused daemons in another order, in the replacing batch, before a split, or before a crash of the controller | 143 of 143 replacements refused | Another order: yes |
| [Failed daemons as copies](failed-daemons-counted-as-copies.md) | Two daemons are paused under `nodown`, and 14 s later the leader is killed | 62 of 62 replacements refused | Yes |
| [`min_size` without reports](min-size-without-reports.md) | Three concurrent replacements at three members | One applied | Yes |
| [`undo` of a pool](undo-deleted-unreported-pool.md) | Write, revoke the client, and undo after 7 s or a restart of the member | Refused | Restart: no |
| | The same at once, twice | **Pool deleted.** Refused after the fix | 3 of 4 runs |
| [Repeated restore](repeated-restore-revived-credentials.md) | Three runs of four restores from random backups on random members, each after a lost machine and new revocations, keys and fences | All kept | No |
| [Repeated import](import-applied-batches-again.md) | SIGKILL, then the same `--request-id` without the local log, with `--force` and another batch size: from standard input, with CRLF, a further line or another token | No revoked client restored | Yes |
| | Without `--request-id`, or with the keys of each line reordered | Applied again, as documented for a new import or changed lines | Reordered: yes |
| [Journal read error](store-journal-read-error.md) | `EIO` on the first read, a false end of file on the second, a journal emptied, or halved on daemon 0 or the primary | 200 of 200 objects kept | False end and halved: yes |
| [Reused address](store-reused-address.md) | Four pairs of daemons exchange ports under `nodown` | All reads current | No |
| [Exchanged disks](store-exchanged-disks.md) | A daemon returns on an older copy of its own directory while the other current copy is stopped | Reads wait, then are current | Yes |
| [Cancellation](cancellation-rejected-then-applied.md) | Five runs of concurrent replacements and cancellations at random members, with the leader's replica killed every 8 s | No `applied` or `rejected` was contradicted. Applied commands had `refused` cancellations, which is permitted; the first run did not record whose two refusals it saw | Not run |
| [Large result](applied-command-answered-refused.md) | At a follower with 3,000 overrides, and also by a retry and a cancellation | 200 each | Yes |
| [Leading mirror](barrier-after-leading-mirror.md) | Three fences in each round, and 150 ms of latency | 126 rounds passed | Yes |
| [Python signal](python-subscriber-swallowed-signal.md) | The program keeps using the interrupted subscriber | 12 of 12 complete | Yes |
| [Pool rename](pool-rename-changed-past-epochs.md) | 120 random batches swap, delete and create pools; epochs and watches are read in random order, also after a restart | 310 of 310 unchanged | Yes |
| [Healthy side](healthy-side-marked-down.md) | The isolated rack has five of eight daemons | Exactly those went down | Yes |
| [`undo`](undo-was-inexact.md), [dry runs](dry-run-wrote-version-zero.md) | 372 random forced batches, each previewed; 81 undone with `--force` | All previews right. 78 restored the map, except for `down_since_ms` after `daemon.mark_out`; three failed without a change | Yes, both |
| [Long poll](long-poll-outlived-token.md) | The followers' replicas are paused during a linearizable poll | 503 | Yes |
| | An overlap expires, or a new token takes the name, at each member | 401 | Yes |
| [Command line](clustermapctl-altered-input.md) | 15 values such as `--a_b=c_d`, `--`, `007` and a newline, with and without `--` | Stored as typed, or refused | Yes |
| [Late acting set](acting-request-after-256-changes.md) | 512 changes | Dropped | Yes |
| [Capacity](capacity-check-overestimated-erasure-pools.md) | A 4+2 and a 2+1 pool on the same daemons | The drain passed, and ended at 79% | Yes |
| [Lease](store-lease-of-replaced-primary.md) | The successor restarts before the write | The new value | No |
| [Revoked admin](revoked-admin-changed-cluster.md) | The token is rotated, or replaced under its name, during 36 streams of cluster operations | None applied afterwards | Yes |
| [Owner](owner-without-protection.md) | The owner is created late, replaced and rotated; another orchestrator tries six commands | 403 each | Yes |
| [Enroller](enroller-changed-agent-rack.md) | Eight repetitions of `agent.add`: an empty rack, another case, `force`, a batch, `needs_session_proofs` | No record changed | Yes |
| [Removed member](restore-readmitted-a-removed-member.md) | The restore's host and its backup missed the replacement of all four others | Current members and revocations | Not run |
| [Lagging member](lagging-member-and-new-peers.md) | It missed the replacement of all four others, and restarts with the last two | A write after 2.9 s | Not run |
| [Learner](learner-blocked-recovery.md) | Three voters are killed and copied twice | Writes after 1.8 s | Not run |
| [Peering after a restore](restore-blocked-peering.md) | Two restores without a cache, each followed by a restart of all daemons | All objects current | Not run |
| [Slow snapshot](snapshot-restarted-on-slow-link.md) | The link alternates between 1 and 8 Mbit/s every 5 s | Recovered after 45 s | Not run |
| [Global client](global-client-at-exit.md) | `exit(0)` with a running client, 100 times | No crash | No |
| [Result reads](result-reads-disconnected-gateway.md) | 150 connections cancel the large command, or list it | 342 of 342 fences applied | No |
| [Log pipe](blocked-log-pipe.md) | The replica is killed instead of the controller | A daemon booted | No |
| [Deny list](malformed-deny-list-at-reconnection.md) | The file is a directory | Fresh again | Yes |
| [Slow plan](slow-plan-blocked-planner.md) | Six abandoned requests of three kinds by the same principal | 429 at first, and a plan after 35 s | Not run |
| [Old stray copy](store-old-copy-blocks-peering.md) | It is on a replica instead of the primary, and its objects have been overwritten | The newer values | Yes |
| [Large objects](store-large-objects.md) | Drains with six values of 15 MiB, and five of 7 MiB of quotation marks | Finished. 12 MiB of control characters get `too_large` | 15 MiB: yes |
| [Restore without all members](restore-needed-all-members.md) | Only three of five start, and are killed and restarted | Writes after about 3 s | Not run |

Not reached: [a stalled disk's memory](stalled-disk-exhausted-memory.md).
The model read the code of the guards, `undo`, `import`, the capacity check and the store's journal. For the other rows it read at
most the journal file and the script.
