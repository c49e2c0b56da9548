# Two processes wrote to an exclusive namespace (A26)

**Found by** a model reading the manual, and reproduced by a model testing tenants.

**Symptom.** Every process of an unassigned client could write to its exclusive namespace.

**Cause.** Only an assignment names the writing instance, and nothing required one.

**Fix.** An attachment that would give an exclusive namespace an unassigned writer is rejected, and so is that writer's `client.unassign`. Denying the
writes in the library instead would have stopped running VMs at the upgrade, and daemons of 0.6 would not do it.

**Cost.** A control plane must assign before it attaches. A writer that 0.6 has attached stays as it is until it is assigned.

**What remains.** A fenced process that has the client's key can claim its successor's id, unless the successor has its own key. In run A the
successor sends that id and a signature by that key; in run B the fenced process sends the same bytes. No daemon can admit one and refuse the other, and the
service cannot give the successor a secret, because it reaches that process only through the same key. The control plane can, with `instance_keys`. The
library never chooses another's id, so this takes a process that lies or a control plane that starts one id twice.

**Test.** `TheWriterOfAnExclusiveNamespaceIsAlwaysAssigned`, and `test_undo_detaches_an_exclusive_writer_before_it_unassigns_it`.
