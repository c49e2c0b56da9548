# Daemons that were added after the backup blocked the example store

Status: current. Found by a model testing the fixes of restores.

## Symptom

Two daemons had been added after the backup, and were created again after the restore. When their processes restarted,
every PG waited for them, although they were up with intact disks.

## Cause

A recreated record names no process, so each disk recorded an absence, and the search for copies after a restore counted
the daemon as missing.

## Fix

That search ignores the absences of a daemon that the restored map did not know. Recording no absence for such a record
would also do, but a removed and recreated id could then answer with an old disk for ordinary intervals. No cost.

## Test

`test_daemons_that_were_added_after_the_backup_do_not_block_peering` in `tests/object_store/test_store_restore.py`.
