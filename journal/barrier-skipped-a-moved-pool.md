# A barrier skipped a pool that had changed its device class

**Found by** a model testing the clients and the example store.

**Symptom.** An acting set was cut off from the map service, and its pool moved to a class whose daemons had not booted. The
barrier succeeded, and the fenced instance still wrote.

**Cause.** The barrier chose the pools that must have peered by the current classes alone, as
[the guards once did](moved-pool-counted-as-unplaced.md).

**Fix.** It also uses the former classes of pools and daemons. **Cost:** a pool that has left daemons that serve by peering
must still be reported while one of them is down.

**Test.** `BarrierTest.ChecksAPoolAfterItOrItsDaemonsHaveChangedTheirClass`.
