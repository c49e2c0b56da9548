# A scoped watch judged past changes by the current records (S25)

**Found by.** Three models, testing tenants, the clients and the leads of a reading.

**Symptom.** The watch of a token with pools lost the deletion of its own fence, never got the fences of a client that entered its scope,
and showed the past fences of another tenant's client with the same name.

**Cause.** A fence is visible by its client's record, and the history used the current one. The owner of an absent client's fences is a
system record, which no epoch has.

**Fix.** The gateway rewinds the access section from the page to the current epoch, and filters each change on its own epoch's records.
When a client changes, the fences and namespaces that now appear differently are changes too. A fence stores its owner.

A trim between the read of the deltas and that of the previous values hid deletions too, because the first reply's `oldest_epoch`
replaced the second's. That, and an epoch without previous values, now give `epoch_trimmed`.

| Option, by reasoning | Why not |
| --- | --- |
| Each fence stores its client's pools | A grant or a detachment would rewrite any number of fences, and could fail by size |
| Deliver every deletion | Shows other tenants' names |

**Cost.** A watch of fences or namespaces with pools wakes for each epoch. If more than 32 MiB of previous values follow its page, it gets
`epoch_trimmed` although the epoch is retained, and lists again. A fence from before the finalization has no owner, so a token without a prefix
no longer lists it once its client is revoked; it can still lift it.

**Test.** `tests/integration/security/test_scoped_watches.py` compares the watch with the list in every epoch of 250 random commands, live
and afterwards. `tests/unit/gateway/epoch_read_test.cc` has the trim.
