# The retention deleted good backups, and a stale one misdated the loss (S8)

**Found by.** Models testing restores and the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Stale backups displaced those with quorum | `--keep` counted names | It reads each header, which also covers the files of 0.6. A stale backup goes once it precedes all kept ones |
| Two concurrent runs with `--keep 1` left no backup | Each spared only its own file | A run deletes only files that existed before its download. A lock on the directory would fail on NFS |
| A restore dated the possible loss from the download of a stale backup | It ignored the header's `stale` | It uses the time of the last command, and warns |

**Cost.** Concurrent runs leave one more file until the next run.

**Test.** The last three tests of `tests/integration/restore/test_rest_backups.py`.
