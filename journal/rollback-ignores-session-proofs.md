# A rollback to 0.4 lifts the restriction of an enroller's agent

**Found by.** A model testing [session proofs](invented-sessions-and-enrolled-agents.md). Open.

**Symptom.** `upgrade finalize --rollback` is applied while an agent has `needs_session_proofs`. The relays of 0.4 then
admit it without proofs, as they do every enroller's agent.

**Cause.** Both modules have record format 3, so a rollback converts and checks no record.

**Why it stays open.** No fix was attempted. The module learns only the two record formats, so the check needs a new
format. It would also block every rollback until an admin has removed and added each enrolled agent of a storage host.

**Test.** `test_rollback_is_rejected_while_an_agent_needs_proofs` is marked as expected to fail.
