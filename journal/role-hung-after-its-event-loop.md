# A role that hung after its event loop was not restarted

**Found by.** A model reading the supervisor.

**Symptom.** In a unit test, the supervisor's monitor counted no missed heartbeat once a role's event loop had ended. A role that
got an exception or its own SIGTERM and then hung in a destructor would have stayed down. The shutdown of a whole node was not
affected, because it kills the roles after 5 s.

**Cause.** The end of every loop suspended the [monitoring](hung-role-was-not-restarted.md), for the replica's reopening of its store.

**Fix.** Only the replica suspends it, after it has closed its store.

**Cost.** A replica that takes 30 s to close its store is killed, which it survives as any crash.

**Test.** `tests/unit/net/heartbeat_test.cc`.

An independent model sent SIGTERM to each role with a fast, a slow and a stalled fsync. Only the stalled replica was killed, once.
