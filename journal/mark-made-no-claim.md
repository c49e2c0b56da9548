# A2: a high-water mark or a VM client exposed no rollback

**Found by** a model testing rollbacks.

**Symptom.** The only subscriber that had seen a lost commit answered the rolled-back majority, which took writes all the same.

**Cause.** A mark named no generation, and a client's claim could have been a lie.

**Fix.** The mark keeps the hash and the [proof](epoch-proofs.md) of its epoch, and a claim with a valid proof counts from anyone,
also from a subscriber whose grant is in the lost epochs.

**Cost.** 14 bytes in each delta, 56 in a mark, and one HMAC for each epoch on each member, which took 1.4 to 1.6 µs in a loop
with 100,000 records. A reader of an agent's map loads one more cache line for each epoch. The propagation time was not measured again.

**Test.** `test_epoch_proofs.py`. The test in which a client's true claim was ignored now has a client that lies.
