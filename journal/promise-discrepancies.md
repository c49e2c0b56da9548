# Where the documents promised less than the brief, or contradicted each other

Status: current. Found by a model that listed every promise of 0.4.

| Discrepancy | Settlement |
| --- | --- |
| A write can end as `unknown` | That is what the client knows, not a third outcome. Three bugs kept it from resolving, or resolved it wrongly: [a cancellation](cancellation-rejected-then-applied.md), [dry runs](dry-run-wrote-version-zero.md) and [repeated poison](repeated-poison-was-refused-forever.md) |
| Results are kept for 5 million commands or 2 GiB | The 2 GiB trim no id. An archive now keeps [ids for 30 days](retry-after-trimming.md); keeping them forever would need unlimited disk |
| Without quorum, an open write may commit later | Unavoidable: a majority may already have accepted it. It is answered `unknown`, never `refused` |
| The 30 s need intact disks | Fixed for [a lagging member](lagging-member-and-new-peers.md), [its history](history-download-delayed-quorum.md) and [a restore](restore-needed-all-members.md). A suspect disk must not vote |
| Epochs can decrease across a client's restart | Fixed [with a cache](cache-loses-unsynced-writes.md). Without one it is a [known issue](older-epoch-after-power-loss.md) |
| One machine's rollback can start a second history | [Closed where evidence exists](whole-directory-rollback.md); otherwise a known issue |
| Some nodes serve no stale epoch | Fixed for [the agent](expired-agent-credential.md). A recovering member and an unreliable mark could only serve an older epoch than before, which another promise forbids |
| One record can hold the feed | [Such a command is rejected](committed-record-failed-native-code.md); what that check misses is a known issue |
| `timeout`, `sandbox_failure` and `divergent` depend on timing | Not changed. Every member records the same outcome, and a limit on time cannot be deterministic |
| Four epochs hold only under one leader | Fixed for [delayed reports](five-failure-epochs.md) and [a new leader](new-leader-restarted-failure-batches.md) |
| "Within 700 ms, whatever the pattern" | The changelog was wrong |
| Replacing binaries changes no accepted command, except from 0.2 | The page names the exception, which is a known issue |
| "The cluster stays available throughout" | The runbook names the delay |
| "No command crashes a replica" | As for the held feed |
| "A subscriber with a valid key is never denied" | Fixed for [the agent](expired-agent-credential.md) and [a former address](former-agent-address.md). A node that may lack the grant [gives a retryable error](stale-node-denied-a-credential.md) |
| A restore keeps later fences, without a condition | The changelog was wrong |
| Exit codes 3 to 5 and earlier batches | The table already names the stepwise commands |
| `daemon.fail` and the 30% minimum | The reference was wrong, and now says that the hold ends after 4 beacon timeouts. Without that end, dead daemons would stay up and fail every barrier |
| A faulting body is refused for a minute | [The refusal is gone](repeated-poison-was-refused-forever.md) |
| A hello within 5 s or 10 s | Both are right: the setting is halved while other connections wait |
| Removed keys are ignored | The page says so |
| The C interface is "without threads" | The pages name the cache's thread and the fork |
| `find_package(clustermap 0.3)` | Corrected |
