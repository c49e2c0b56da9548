# A restore silently skipped a damaged store

**Found by.** A model testing restores.

**Symptom.** The only surviving store had one wrong byte in its write-ahead log. The restore exited 0 without a fence
and a revocation that preceded that byte.

**Cause.** Stores were opened read-only, and every error was ignored. A damaged `counters.bin` was ignored too.

**Fix.** The restore salvages a copy, as the member would, and prints how far it could read. A store or a file that it
cannot read stops it before anything changes. The exception is a `damaged-*` archive beside a store that has since
recovered.

At first, a salvaged store only caused a warning, and a revocation after the damage was lost with exit code 0. It now stops
the restore too, unless an undamaged input of its history has reached the last epoch of its member.

A model testing that fix found three stops that protected nothing: at the empty store of a member that had restarted on a new
disk, at damage whose epochs the `--cache` had, and at an archive that an earlier restore had already read. These now only
cause the warning. The stop at a damaged last command stays, because nothing shows that it was no revocation.

One wrong byte no longer stops it: a record's CRC-32C locates that byte, so the restore corrects its copy and reads the
whole log. Above 4 KiB it corrects only one bit, so that other damage passes for correctable in at most 1 of 4,000 cases.
A hash must [confirm the correction](restore-miscorrected-a-log-entry.md).
A store whose creation was interrupted ("Column family not found") counts as empty if it has no rows.

**Cost.** The operator must move an unreadable store away, or pass `--accept-damaged-store` for a salvaged one.

**Test.** `tests/integration/test_restore_histories.py`:
`test_damaged_store_is_salvaged_and_an_unreadable_one_stops_the_restore`, and `test_restore_damaged_stores.py`.
