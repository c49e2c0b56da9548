# R3: erasure plugins, full ratios, `pausewr`, `inf` and namespaces of Ceph

**Found by** a model reviewing the code.

**Symptom.** The guards took any k shards of SHEC and LRC for readable. The ratios were dropped, `pausewr` silently stopped reads, Reef's
dumps were refused, and nothing told how Ceph hashes a namespace.

**Cause.** The converter knew only the fields and values of its one fixture.

**Fix.** Such a pool gets as m the losses that its code always tolerates, `c` or `m`, so every guard errs on the safe side. Other plugins,
and a profile that disagrees with the pool's size, are refused. The ratios become the capacity thresholds. A bare `inf` or `nan` is read
as null. The map has one flag `pause`, so a note names that change. A note and the runbook give the hashed name.

**Cost.** The map's k of a SHEC or LRC pool is not the code's, so its daemons keep Ceph's profile.

**Test.** `test_erasure_code_tolerates_no_more_losses_than_in_ceph`, `test_scores_that_are_not_finite` and
`test_fences_of_addresses_and_the_full_ratios_are_kept`.
