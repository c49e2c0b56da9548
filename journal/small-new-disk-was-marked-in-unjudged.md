# A small new disk was marked in without a judgement (T52, the rest of A12)

**Found by** a model testing the capacity guard.

**Symptom.** In a cluster that was 27% full, a new disk of an eighth of the size, with the others' weight, was marked in at its boot and projected to 207%.

**Cause.** A boot deferred its mark-in only if the pools could fill one of the disks that had already reported.

**Fix.** A disk that has never reported also waits whenever the stored sizes show that some pool has data.

**Cost.** There too, its mark-in follows its first report, or 6 s without one. Pools below a thousandth of the smallest disk still count as empty.

**Test.** `test_mark_in_of_a_small_disk_is_held_although_no_other_can_overfill`.
