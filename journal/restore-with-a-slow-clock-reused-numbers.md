# A restore with a slow clock reused numbers

**Found by.** A model reading this journal's admissions.

**Symptom.** The restore accepted a clock that was behind its own backup. The advised remedy, `--min-epoch` or a cache,
raised only the epoch, so versions and pool ids of the lost history were used again.

**Cause.** Nothing checked the clock, and neither remedy carries the other two counters.

**Fix.** A clock that is over a minute behind the source or a surviving store stops the restore,
unless `--min-epoch` is given. An epoch that
is ahead of the clock is taken as the clock of an earlier restore, and the other counters start above what that clock
gave. A cache's versions count too. A clock that is later than the backup and earlier than a lost restore cannot be
detected if no file of that restore's history survives: the inputs are then those of a correct first restore. Two
restores with equal inputs cannot each start above the other, so neither a margin nor a random offset helps.

**Cost.** Each day by which `--min-epoch` is ahead of the clock skips 345,600 pool ids.

**Test.** `tests/integration/test_restore_clock.py`.
