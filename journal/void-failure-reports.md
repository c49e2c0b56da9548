# A report that began while its sender was down never counted

**Found by** a model testing storage daemons.

**Symptom.** A daemon crashed while its reporters were briefly marked down. They booted and kept reporting it, and it stayed
up until its beacon timeout, without a warning.

**Cause.** Such a report was void for good, and each repetition renewed it. The purpose was that an isolated rack, whose
boot hold has ended, cannot report its peers before they notice it again.

**Fix.** The first repetition after the boot starts the report anew. Only if its sender was isolated does it count by itself
60 s later, unless the target is silent or another daemon reports it too.

**Cost.** None.

**Tests.** `Liveness.ReportThatBeganWhileItsSenderWasDownCountsWhenRepeatedAfterTheBoot` and
`Liveness.ReportsOfAnIsolatedDaemonWaitAMinuteAfterItsBoot`.
