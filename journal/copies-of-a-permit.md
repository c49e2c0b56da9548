# A4: copies of a permit started a second cluster

**Found by** a model that reviewed the cases outside the fault model.

**Symptom.** Within an hour of `init`, copies of the members' directories created an empty cluster with the same id, in which a
revoked token worked. Within a day, one export started twice.

**Cause.** Both permits were only times in a file.

**Fix.** A start permit names its own inode, and an export's names one prepared destination; see [the design](files-name-their-owner.md).

**Cost.** One more command in `install.md` and in `move-member.md`. A script that copies the directories without the former gets
`start_not_permitted`. One that copies an export without the latter gets `store_copied`, which only a moved majority must answer, with `member adopt`.

**Test.** `test_early_copy_of_the_cluster_directory_creates_no_second_cluster`, `test_export_does_not_start_twice` and `store_owner_test.cc`.
