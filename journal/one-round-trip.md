# Commit in one round trip

Status: partly superseded by [A commit's packets and syncs](commit-packets-and-syncs.md). Commit: 0dc3f06.

## Problem

A command crossed the network eight times before its answer: client, follower's gateway, leader, `Accept` of the commands,
report, `Accept` of the results, `Accepted`, reply, client. With 10 ms on every link, the commit took 86 ms against etcd's
65. The floor is four crossings. The rule that two machines compute each result had to stay.

## Each step by itself

Five members and a load generator on six machines of 4 cores, 200 commands/s, commit p50 in ms. The runs are short (4 to
6 s), and the machines share their hosts: the third round without delay was slow for every build.

| Build | 10 ms each way on every link, one run | No added delay, up to three runs |
| --- | --: | --- |
| 0.2 (ad3a4a8) | 85.9 | 10.8, 10.1, 18.6 |
| Each `Results` entry is an epoch (6ecc092) | 86.7 | 11.3 |
| And clients prefer the leader, and followers count each other's votes (1192b2e) | 66.7 | 8.6, 18.6 |
| And tentative results (c28ce2f) | **46.1** | **7.6, 6.5, 14.6** |
| etcd, with clients on all members | 64.5 | 6.9, 7.2 |

The first step and the followers' votes shorten propagation, not the answer. The simulation counts them: with 20 ms links,
the last member publishes the epoch two crossings after the leader receives the command (`Commit` in
`tests/simulation/scenarios`). With the client's crossing and the last hop, that is four to the answer and four to a rack's
relay. The p99 with the delay was 91 ms against 97 before and etcd's 75, and was not traced.

With sites of 2, 2 and 1 members and 20 ms between them, the last step gains little: 33.7 to 32.0 ms, one run each. The second
report already came from the leader's own site. It pays when the leader is alone in its site or that neighbour is down.

## Options for the last step

| Option | Verdict |
| --- | --- |
| One entry with commands, results and epoch, after the leader has executed | Not built. The two executions are in sequence. The leader's worker becomes critical, poison needs a new isolation procedure, and the format needs a switch at a finalization, beside the old path that an upgrade needs anyway |
| The `Commands` entry as before, and a tentative `Results` entry | **Chosen.** The same crossings, with both executions in parallel. The old path is the fallback for a slow worker, poison and old members, and the log's format is unchanged |
| Accept first, and confirm in the vote | Unsafe with a simple majority, unless the confirmations are durable and recovered like votes, which is a second Paxos |
| Withdraw a wrong prediction with a later entry, without a ballot | A log that ends between the two entries would hold a result with one witness |
| Require the leader's vote, so that it can withdraw alone | Followers could then learn nothing before its notice: five crossings to a relay |

[docs/result-agreement.md](../docs/result-agreement.md) has the safety argument. The price is the renewal of a ballot after a
wrong prediction: two round trips, at most once in 5 s after a burst of four. A command without a result can still be in the
log, and is executed at a restart, as before.

## Throughput, and an epoch for each entry

One idle machine of 32 cores, 1,000 writers, commands/s in three alternating rounds.

| Build | Round 1 | Round 2 | Round 3 |
| --- | --: | --: | --: |
| 0.2 | 28,264 | 26,628 | 27,901 |
| All steps, with an epoch for each entry | 25,315 | 27,354 | 26,131 |

A second session varied one thing at a time, with temporary switches. Its second round lost up to 2.7 cores to other tenants.

| Variation | Round 1 | Round 2 | Round 3 |
| --- | --: | --: | --: |
| An epoch for each entry, with predictions confirmed without hashing again | 28,151 | 26,338 | 25,690 |
| The same without predictions | 26,790 | 23,703 | 24,923 |
| The same with entries of results up to 8 ms apart, not 3 | 27,228 | 25,667 | 25,710 |
| **After an epoch of n commands, the next waits n × 200 µs, at most 25 ms** | **29,461** | 24,417 | **27,918** |

So "each entry is an epoch" holds up to 5,000 commands/s, and the last row applies above. The unsealed state stays: it is
also needed for the controller's single-epoch batches and for leaders of 0.2. Fences and revocations wait for neither the seal
nor the pacing of entries.

The released code reached 22,877, 22,668 and 22,554 commands/s on another idle machine, and 0.2 right afterwards 24,760, 25,732 and
24,830, with 16.7 against 14.1 server cores. That is **9% worse**, and is not profiled.

## One machine: no gain

| Commit p99 at 200 commands/s, ms | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| 0.2, against etcd | 4.72, 3.69 | 5.51, 3.79 | 4.36, 3.17 |
| All steps, against etcd | 4.27, 3.82 | 5.18, 3.40 | 4.86, 3.54 |

The ratio is 1.12 to 1.52, against 1.28 to 1.45, and the target of 1.0 is **missed**. A crossing costs little here. The medians
still differ from etcd's by 0.6 to 1.1 ms, which [the earlier trace](commit-latency.md) attributes to the dry run and one
execution. Both remain on the path, and the followers' votes add twelve messages to a commit. No new trace was taken.

## Mistakes

- **Followers that learn break reads.** The leader answered a read with its commit index, which may now be behind an epoch
  that a follower has published. This was found by reasoning. The simulation needs over 1,000 seeds to find it when planted.
- **A tentative entry could wait for itself.** The timer for a result started only when all earlier results were installed,
  but those may share the entry. And a follower that disagrees on an earlier command of the entry cannot vote on a later one
  until that entry is installed. The simulation found both. One rule replaced the first fix: a prediction that nobody confirms
  within the election timeout is withdrawn.
- **Random nondeterminism was too random.** The simulated poison differed on every member, so no prediction was both outvoted
  and verified. A command with three possible results now produces that case, and the checker counts its witnesses.
- **Wrong guess:** that predictions would cost throughput. Without them it was 3 to 10% lower.
