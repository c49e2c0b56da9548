# A member without a store crash-looped on a full disk

Found by a model that tested disk faults.

The replica exited eight times in 5 s, reported a corrupt store, and never showed `storage_failed`. After a failed open it
fell back to reading the store, which did not exist yet.

If no store can be opened and the disk is full, the member now runs on an empty one in memory. It shows `storage_failed`,
neither votes nor serves, and opens a real store once there is space. That costs nothing.

`test_member_without_a_store_waits_for_space` fails on 0.4.0.
