# An upgraded member with a full file system stopped voting

Found by a model verifying upgrades.

**Symptom.** `data/` had a disk of its own with free space, and the file system of `config.toml` was full. Release 0.4
voted in that state. After the upgrade, the member reopened its store every second and showed `storage_failed`.

**Cause.** The first start creates `epoch.bin` beside the progress file, and a failure ended the store's writer.

**Fix.** A failure to create the file is logged once as `epoch_not_recorded`, and each later epoch tries again. A failure
to overwrite it, which needs no space, still stops the writer.

**Cost.** Until the file exists, the member does not detect a store that has lost only an epoch, as in release 0.4.

**Test.** `DiskDatabaseTest.DefersTheCreationOfTheEpochFileButRequiresItsUpdates`.
