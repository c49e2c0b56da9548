# An upgraded store confirmed revocations that no majority had recorded

**Found by.** A model reading [the recording of revocations](revocation-acknowledged-before-recording.md).

**Symptom.** A revocation got 504, because two of three members could not write `tokens.bin`. After one of them was upgraded
from release 0.4, a member without quorum answered the retry with 200.

**Cause.** A store without a `majority_recorded_index` took its installed index for it, and its member sent that to its peers.

**Fix.** Such a store starts at 0. Its member asks for a confirmation as soon as it has quorum, or gets the index from a peer.

**Cost.** Until then, it answers the retry of a revocation from before its upgrade with 504.

**Independent test.** A model read the change and reran the tests of recorded revocations, and found nothing.

**Test.** `test_upgrade_of_a_member_confirms_no_revocation` in `tests/integration/test_previous_release_known_issues.py`.
