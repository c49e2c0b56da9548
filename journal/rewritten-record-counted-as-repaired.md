# An agent without memory took any rewrite of a record for its repair

**Found by** a model testing the [release of such an agent's subscribers](agent-without-memory-stranded-subscribers.md), which
caused it.

**How it showed.** In the test build, an agent crashed on a daemon's host name, and then lacked memory. After a reweight of that
daemon its subscriber connected directly, and aborted.

**Cause.** The agent compared the hash of the whole record, which every change of another field alters.

**Fix.** Only the record's deletion counts. After a rewrite, the agent leaves its mark as it is.

**Cost, still open.** After a repair that replaces the record, as after a crash that named no record, attached subscribers wait
until the agent has memory again. Only indexing the map would show that the crash is gone.

**Tests.** `test_readers_leave_an_agent_without_memory_after_the_repair_of_its_record`, and the expected failure
`test_readers_leave_an_agent_without_memory_after_any_repair`, in `test_subscriber_poison.py`.
A model auditing the release saw the first fail without the fix.
