# A move by copy ended the quorum while one member was down

**Found by** a model testing the runbooks.

**Symptom.** Member 5 of five was down. After two or four others were moved by copy, four connected members took no write.

**Cause.** A copy is a suspect disk, which recovers only from a voting majority or from all voters. The runbook permitted
any number of copies, and checked nothing.

**Fix.** The first step of `move-member.md` asks each member that stays, and fails unless all of them answer or the
original disks are a majority. It needs no quorum. The runbook also gives the way out. `replace-disk.md` only printed the
status before it stopped a member, and now stops none whose disk the quorum needs. `rotate-ca.md` now waits for every member
before its first restart.

**Test.** `test_move_by_copy_stops_unless_a_quorum_can_form` and `test_disk_that_the_quorum_needs_is_not_replaced` in
`tests/integration/test_runbooks.py`.

An independent model ran the runbook for one, two and four copies with a member down, and for two and four without. It stopped
exactly before the moves that end the quorum, and the way out worked with the member's own disk and with an empty one.
