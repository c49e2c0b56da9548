# Successive boots or removals starved every barrier

**Found by** a model testing the fix for [a barrier after a declared stop](barrier-after-declared-stop.md).

**Symptom.** Ten of 30 daemons had failed, and every PG had peered. They booted again, or were removed, 1.5 s apart. A barrier timed
out after 10 s. Release 0.4 succeeds.

**Cause.** A boot or a declaration gives the earlier process 3 s to stop, and each one restarted that wait in every open barrier.
By reading, each declaration also restarted the wait for up daemons to hold the earlier ones.

**Fix.** Once a barrier has found that no PG depends on a down process, it ignores a later declaration of that process. The gateway
finishes the wait for one declaration's epoch before it starts that for the next.

**Cost.** None added. Such a barrier takes 3.2 s, for the boots just before its start.

**Test.** `LaterBootsAndDeclarationsOfSupersededProcessesDoNotRestartItsWait` in `tests/unit/gateway/barrier_test.cc`.
A model auditing the release saw it fail without each of the three rules. No test failed without the route's call of
`record_peering`, so it added `test_successive_declarations_do_not_starve_a_barrier_whose_pgs_have_peered`, which does.
