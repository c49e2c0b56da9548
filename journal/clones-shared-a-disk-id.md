# Two kinds of clones still counted as originals (the rest of A3)

**Found by** a model that reviewed the proof of what remains of A3. No real clone of a virtual machine was tried.

**Symptom.** By the code, a clone with other network adapters was the original if its NVMe disk had the same id with `nvme.`. So was a
clone with the same adapters, as in an isolated recovery network, although its virtio disk had another serial number.

**Cause.** Linux builds an id with `nvme.` from the serial number and the model if the device has no unique one, so clones may share
it. It counted as unique, which turned off the comparison of the adapters. The serial number of a virtio disk was not read.

**Fix.** Both are evidence only if they differ. If they are equal, the adapters decide.

**Cost.** A stopped majority needs `member adopt` if all its disks without a world-wide id get other serial numbers, or move to other machines.

**Test.** `SharedSerialNumberOfAnNvmeDiskHidesNoClone` and `SerialNumberOfAVirtioDiskExposesACloneWithTheSameAdapter`, with a directory in place of sysfs.
