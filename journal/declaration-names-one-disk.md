# A declaration of loss names one disk (A1)

**Found by** a model testing the tombstones of 0.5; the fix of 0.6 was partial.

**Symptom.** A replacement disk failed and was marked lost, and `restore-disk` returned the original. The PG then resumed without a write that the
original held, and overwrote it.

**Cause.** `lost_epoch` is one bound for a daemon id, so a declaration covered every earlier disk. Nothing lowered it again.

**Fix.** Each disk records the epochs in which its daemon had it, and its own declaration. `is_daemon_lost` is true if no disk that is still awaited had
that epoch. `lost_epoch` is derived: the first epoch of any awaited disk. Libraries of 0.5 and 0.6 read only that, so they wait longer and never less.
`restore-disk` ends the returned disk's declaration. `mark-lost` takes `epoch`, and without it refuses to choose among several disks.

| Option | Why not |
| --- | --- |
| Refuse to return a disk that a declaration covers | It refuses the one command that saves the data |
| Only lower `lost_epoch` in `restore-disk` | The declaration has already excused the intact disk until then, and a PG that needs the lost one waits for ever |
| Without `epoch`, take the oldest or the newest disk | A repeated command would give up the next one |
| A list of lost ranges for each id | The ranges of the disks are needed anyway, to compute it |

**What failed.** A new disk first got its first epoch only at the next declaration, so it made peering wait again for a lost predecessor. The seeded model
test found that in its first seed. Also, callers name the current disk by `up_from_epoch`, which after `restore-disk` is the displaced disk's boot: until
the returned disk boots, it is awaited from that epoch too.

**Cost.** A daemon with several dead disks needs a command for each. A disk that 0.6 has retired or returned counts as held since epoch 0, so it
is waited for in more epochs than it had. A declaration that 0.6 has already extended to a returned disk stays.

**Test.** `DiskModelTest.DeclarationsCoverExactlyTheBootsOfTheirDisks`, and `test_declaration_for_a_replacement_disk_spares_the_returned_one`.
