# A host that lost its data network stayed up

**Found by** a model testing the clients and the example store. Release 0.4 has it too.

**Symptom.** In four racks of two hosts, three racks reported an isolated host, which stayed up and blocked its PGs.

**Cause.** That host reported most daemons of every other rack, while only half of its own rack was reported. Every healthy
rack thus ranked as more suspect than its rack, and their reports were discarded.

**Fix.** A rack's reports count against a daemon that more racks report than report it, or more hosts if it reports no more hosts
than report it. No cost.

**Test.** The `OneHostOf...ReportsFirst` shapes of `partition_test.cc`.
