# A client with a cache went back to an older epoch behind another agent (C1)

**Found by** a model testing the clients.

**Symptom.** A killed client had seen epoch 24 through its agent. Its successor, with the same cache on another host, got epoch 4 from a lagging agent.

**Cause.** A deferred mark has the epoch of the attachment, and relies on the agent's never going back. It did not name that agent.

**Fix.** The mark has the first 8 bytes of the agent's public key. They are in the checksummed `state` of the record, so 0.6 reads such a mark as a lower bound.
A new field at the end of the file was rejected: 0.6 overwrites only its own prefix, and would leave the id beside its deferral to another agent.

A file outlasts a machine's crash only because the agent crashed with it. That is false for a process that has merely inherited the deferral on another host,
so such a process writes the id to its open file only once it has attached itself.

**Cost.** After a kill, a stale map is refused from another agent, from one with a new key, and after a mark of 0.6. The successor waits for a confirmation.

**Test.** `test_deferred_marks.py`, `InheritedAgentIdDoesNotSurviveAMachineCrash` and `DeferredMarkRequiresAnAgentThatWasConfirmed`.
