# Repeating the start of a migration gave the source the target's host

**Found by** a model checking the fix of S21, with the example store.

**Symptom.** A VM's source on Y had no location. After `client assign vm source target --host X` was sent twice, as a control loop does, the source
was denied by its agent. If Y was silent, `host fence Y --wait` exited with 0, and the source then wrote.

**Cause.** The second command added no instance, so it gave its host to the one without a location.

**Fix.** Such a command locates nothing if another assigned instance is already on that host.

**Cost.** An instance without a location cannot get the host of another assigned instance. It stays in `unlocated_clients` until either is dropped.

**Test.** `test_repeated_start_of_a_migration_leaves_the_source_running`, `SourceOfAMigrationDoesNotGetTheHostOfTheTarget`.
