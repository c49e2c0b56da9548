# A rollback to 0.4 lifts the restriction of an enroller's agent

**Found by.** A model testing [session proofs](invented-sessions-and-enrolled-agents.md).

**Symptom.** `upgrade finalize --rollback` is applied while an agent has `needs_session_proofs`. The relays of 0.4 then
admit it without proofs, as they do every enroller's agent.

**Cause.** Both modules had record format 3, so a rollback converted and checked no record.

**Fix.** This release has record format 4. The conversion to format 3 rejects such an agent if its host has a daemon.

**Cost.** Before a rollback, an admin must remove and add each such agent. A rollback now runs the conversion.

**Test.** `test_rollback_is_rejected_while_an_agent_needs_proofs`.
