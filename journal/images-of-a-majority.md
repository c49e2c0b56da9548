# A3: images of a majority started beside their sources

**Found by** a model that read the code of copies.

**Symptom.** An image of a block device keeps the inodes, so it counted as the original, and two quorums could acknowledge writes.

**Cause.** Everything that identified a store was on its disk.

**Fix.** The store records what an image does not contain.

| Candidate | Verdict |
| --- | --- |
| `/etc/machine-id`, the file system's UUID | In the image |
| The machine's DMI UUID | Only root can read it |
| The device number | Changes between honest boots |
| The disks' world-wide ids | Chosen. They follow a disk into another machine. One common id suffices, so a mirror may lose a disk |
| The permanent addresses of the network adapters | Chosen where disks have no id, as in most virtual machines. A clone on the same network needs other addresses |

A running member updates the record each second, so a live migration is no copy.

**Cost.** If a majority's disks have no ids, and all get other network adapters while they are stopped, they need `member adopt`.

**What remains.** An image whose machine shows the same ids, or none, has the same disk and the same inputs as its source after
a reboot, in which it must vote. Its peers are images too, so no message differs either.

**Test.** `StoreHardwareTest` and `test_images_of_a_majority_take_no_write_until_they_are_adopted`, with a directory in place of
sysfs. No real clone of a virtual machine was tried.
