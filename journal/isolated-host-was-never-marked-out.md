# An isolated host was never marked out (S43)

**Found by.** A model testing the storage daemons.

**Symptom.** A host without its data network was marked up every 600 s and down 3 s later. Its PGs stayed degraded.

**Cause.** The hold of an isolated daemon's boot ended after two beacon timeouts, just when its mark-out was due. A longer hold would not
help, because the boot also undoes a mark-out.

**Fix.** The hold lasts as long as the isolation. The limit remains only while more daemons are isolated than up, since the fixed rule may
then have kept the wrong side.

**Cost.** A process that sends no heartbeats while it is down, or never withdraws its reports, stays down until it is restarted. Health
names it in `daemons_isolated`.

**Test.** `IsolatedHostStaysDownForAsLongAsItIsIsolated` in `tests/unit/liveness/scenario_test.cc`.
