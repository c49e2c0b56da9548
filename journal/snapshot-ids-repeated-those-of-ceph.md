# A8: snapshot ids repeated Ceph's, and its blocklist was dropped

**Found by** a model reading the runbook for the move from Ceph.

**Symptom.** The first `snapshot allocate` of an imported pool gave id 1 after a `snap_seq` of 40, so its removal would trim another snapshot.
A blocklisted address was admitted.

**Cause.** Only a step of the runbook passed `--min-id`, and a state file had no fences.

**Fix.** The module counts all ids up to 2^40 as allocated in a pool with the `object_hash` rjenkins, which only pools from Ceph need.
A field in the state file was the first design. It would not protect the pools that 0.6 has imported, and `snap_seq` is no bound for
CephFS, whose metadata server allocates the ids. The stored hash covers both.

A file's section `blocklist` only adds or extends fences, so an old file still lifts none. Entries for an address or a range go there.
An entry with a port or a nonce names one Ceph process, which has no identity here. Fencing its address would stop every other client
and daemon of that host, and each failover of a manager leaves such an entry. Those are listed.

**Cost.** Such pools have ids above 2^40, from the finalization on. Ids that 0.6 has already repeated stay ambiguous.

**Test.** `test_snapshot_ids_exceed_those_of_ceph`, `test_fences_of_addresses_and_the_full_ratios_are_kept` and
`test_file_adds_fences_of_addresses_and_lifts_none`.
