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

## Network and operations

- [TLS state per connection](tls-records.md)
- [Name resolution](name-resolution.md)
- [Revocation, CA rotation and token scopes](revocation.md)
- [Health of relays and agents](fleet-health.md)
- [Packaging and the member list outside the log](packaging.md)

## Tests and measurement

- [Making the simulation find bugs](simulation.md)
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
