# `undo` lifted the restriction of an enroller's agent

**Found by.** A model testing [session proofs](invented-sessions-and-enrolled-agents.md).

**Symptom.** After an `undo` of its removal or of a new key, an enroller's agent was admitted without proofs.

**Cause.** `undo` adds the key as an admin, and neither the item nor `agent.add` had `needs_session_proofs`.

**Fix.** Both have that field, and `undo` passes it on. It only restricts, and has no effect in an enroller's command.

**Cost.** After a rollback to 0.4, such an `undo` is refused for the unknown field.

**Test.** `test_undo_restores_an_enrolled_agent_with_its_need_for_proofs`.
