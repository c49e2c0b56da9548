# Poison for one client starved the fences of its principal

**Found by** a model testing operations.

**Symptom.** An orchestrator sent 50 distinct slow poison assignments per second for one client. Its valid fences of other clients
waited for 28 s, and at a cell's size for over 60 s.

**Cause.** A costly fault was charged to the principal's flow, unless its body was a repetition. One fault costs up to 500 tokens, or
83 s, and 32 can be in the log together, so the debt had no useful bound.

| Option | Why not |
| --- | --- |
| Only bound the debt | The poison takes each new token first. A bound of 3 s would also admit 32 worker crashes every 3 s |
| One flow and one budget for each subject | A principal could multiply its budget by naming new subjects |
| Take the subject from the first key that the dry run writes | Each fence of an instance has a key of its own |
| **The module declares the subject, and all faulted subjects of a principal share one further flow** | Chosen |

The fault that marks a subject is already charged to that flow, and so are those of the commands that were in the log with it. Only a
principal whose faults of the last minute have over four subjects pays with its own flow, since it is then their common cause. No debt
exceeds 30 s. An applied command clears its body but not its subject, because valid commands and poison may alternate.

With the same workload, the slowest of 500 fences now takes 0.7 s (one run).

**Limit.** Valid commands on a poisoned subject share the flow of the poison. The module of 0.5 declares no subject.

**Tests.** `PoisonedSubjectTest` in `admission_queue_test.cc`, and
`test_poison_for_one_client_does_not_limit_the_fences_of_its_token_for_another`.
