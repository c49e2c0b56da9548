# Eight answers hid the shorter branch of a fork (the rest of S6)

**Found by** a model that tested the fix of S6. Its author had seen it in the code.

**Symptom.** After a rollback, a daemon held a fence on the shorter branch. Eight clients answered the restore with different epochs of
the longer one, and the restore was `complete` without the fence. With seven clients it was not.

**Cause.** The table of answers kept the eight highest of a generation, but it kept the id of every daemon that had answered.

**Fix.** An answer whose hash the holder of the table does not know is in a group of its own, so only another such answer, which
makes the restore incomplete too, displaces it. Members compare with the ancestry, and other relays with their history.
Counting a displaced daemon as missing would have made almost every restore of a large cluster incomplete.

**Cost.** Up to eight more answers for each generation, within the same limit of 48.

**Test.** `test_answers_of_the_longer_branch_displace_no_conflict`. No test sends the answers through a relay that is no member.

**What remains.** T32 and T33. A relay that is no member may still drop such an answer for eight higher ones that its history lacks.
