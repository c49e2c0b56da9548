# Failed daemons that stayed up counted as copies

Found by a model testing the storage guards.

**Symptom.** Under `nodown`, two disks of a PG failed. Usage showed it clean, and an unforced replace erased the last copy.

**Cause.** The check trusted the map's `up`, although the same controller knew that both mark-downs were due.

**Fix.** The liveness tracker gives each survey its suspects. A daemon whose mark-down is due is no copy, and its PGs are
not clean. Nor does a guard count a daemon that two peers report, or that has been silent for 13 s. One reporter is not
enough, because a faulty daemon reports all its peers, and its own mark-down would then need `force`. A new leader has no
failure reports, so for 6 s a command waits for a notice from each daemon that it needs.

**Cost.** A guard refuses while a needed daemon is cut off from the map service, even if its peers reach it.

**Tests.** `test_failed_daemons_that_stay_up_are_no_copies` and `test_silent_daemons_are_no_copies` in `test_guard_copies.py`.
Their scripted primary keeps reporting three copies. The example store now reports such a PG as inactive, which refuses the
erasure before any copy is counted; `test_last_copy_cannot_be_erased_while_nodown_keeps_failed_daemons_up` covers that.
A model auditing the release saw the first two fail on 0.4.0.
