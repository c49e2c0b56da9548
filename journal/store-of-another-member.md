# S2: a member voted on the store of another id

**Found by** models testing replacements and swapped disks.

**Symptom.** A member that was installed on the machine of a removed one started as intact, and an acknowledged fence was lost.
One start with rotated data disks left all members suspect for good.

**Cause.** Nothing compared the stored member id with the configured one. The journal matched a record to a store only by its
sequence number and sync position, so it also replayed one store's write into another.

**Fix.** The store, the journal and an export name their cluster and member, and `run`, `install`, `member export`, `member adopt`
and `backup restore` refuse a mismatch. So one store cannot count under two ids either. A store has a random id, which each record
of the journal names. Stores of 0.6 are identified by their Paxos state, and its records by the one in their mutations.
[The design](files-name-their-owner.md) has the options.

**Cost.** The first start after the upgrade opens the store twice.

**Test.** `store_owner_test.cc`, `WriteIsNotReplayedIntoAnotherStore` and `test_store_owner.py`.
