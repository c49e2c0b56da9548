# Barriers failed after a replica's restart and after a cancelled boot (S41)

**Found by** models testing restores and the leads of earlier testers.

**Symptom.** After one replica process restarted, barriers through another member timed out for 40 s. After a stopped daemon had started and shut down without
a boot, barriers that `confirm-stopped` had unblocked failed again.

**Cause.** A gateway names the lists of daemons that it knows by their ids, but looked them up by the relay's connection, which is new after the restart.
`daemon.cancel_boot` raises `up_from_epoch`, to which the declarations of a stop and of a loss are compared.

**Fix.** The gateway finds a list by its id among that member's. `cancel_boot` carries both declarations over, since no process has booted. For a lost disk it
takes the preceding epoch, because the declaration must follow `up_from_epoch` and must not cover the next boot.

**Cost.** None.

**Test.** `HeldEpochsTest.RelayKeepsItsListOnANewConnection` and `TombstoneTest.CancelledBootKeepsEachDeclaration`.
