# `disk_low` omitted the member's directory and `run/`

**Found by.** A model reading the replica.

**Symptom.** With `data/` on a disk of its own, as advised, health showed nothing when the file system of `config.toml` or of `run/`
was full. The member could then record no revocation or quarantined record.

**Cause.** Only the store measured its free space.

**Fix.** A thread measures both directories each second. They hold small files, so the limits are 64 MiB and 1 MiB instead of 1 GiB.

**Cost.** One thread in the replica.

**Test.** `test_health_reports_a_full_file_system_outside_the_data_directory` in `tests/integration/test_supervisor.py`.

An independent model stalled `statvfs` for 35 s: writes applied without a warning, and the member stopped in 5 s.
