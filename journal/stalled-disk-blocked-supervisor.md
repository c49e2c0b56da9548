# A stalled disk blocked the supervisor

**Found by** a model testing the health fixes.

**Symptom.** While a member's disk stalled, no crashed role was restarted.

**Cause.** The supervisor synced `restart_counts.json` on its event loop, before each restart.

**Fix.** A thread writes the file. The supervisor waits 0.5 s for it, and writes the latest counts once the disk returns.

**Cost.** The restart counts are outdated during a stall.

**Test.** `test_supervisor.py`: `test_role_restarts_while_the_disk_stalls`.
