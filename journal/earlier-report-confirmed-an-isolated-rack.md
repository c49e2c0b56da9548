# An earlier report confirmed those of an isolated rack

**Found by** a model testing the [fix for reports within a rack](one-report-within-a-rack-confirmed-an-isolated-rack.md).

**Symptom.** One host had long reported a healthy daemon, which alone has no effect. A rack then lost its network, and its reports
arrived before those against it. The healthy daemon went down, whether the first host was in its own rack or in another.

**Cause.** A daemon awaited confirmation only if every reporter was doubted, and nothing doubted the first host. A report that was over
70 s old also counted as uncontradicted.

**Fix.** If one host reported 10 s before any other, only the later reports decide whether the doubt ends. Its report still counts as
one of two hosts, so a second reporter that is not doubted marks the daemon down after 2 s. Simulated losses of a rack's or a host's
network, in 2 to 7 racks, that marked a healthy daemon down:

| Earlier report | Faults | Before | After | Without that report |
| --- | --: | --: | --: | --: |
| From the daemon's rack | 701 | 222 | 57 | 18 |
| Likewise, in both directions | 701 | 285 | 105 | 18 |
| From another rack | 648 | 181 | 42 | 0 |

No fault became wrong in that way. The 1,500 faults without an earlier report had the same outcomes and times, and none of 2,653 hangs
with one took longer.

**Cost.** Not on the commit or delivery path. A hung daemon whose later reporters are all doubted waits as it would without the first.
In 3 of the 2,050 partitions, an isolated daemon now stays up, where a healthy one went down before. In 21, the last mark-down is later.

**What remains.** Let the first report of an isolated host name that daemon. The notices then equal those of its hang, for which two hosts
are promised to suffice after 2 s. The fix also misses a report that is under 10 s older, or that a new leader gets together with the others.

**Failed attempt.** Omitting the earlier report from the test for a rack's only peers lowered 57 to 44, but 4 hung daemons stayed up for 70 s.

**Tests.** `EarlierReportTest` in `partition_test.cc`. `DoesNotConfirmTheFirstReportOfAnIsolatedHost` is expected to fail.

An independent model confirmed the fix on real members with scripted daemons, where a second host or silence still marked the daemon down.
