# 600 failure reports made five epochs

**Found by** a model testing storage daemons.

**Symptom.** The reports were sent within 2 s, and the leader's relay was paused for 350 ms near their end.

**Cause.** Four batches, 700 ms apart, hold 2.1 s of arrivals, which left 100 ms for delivery. Reports that count only after
2 or 3 s spread a burst further still.

**Fix.** The intervals of reported failures double: any two batches are 0.7 s apart, any three span 2.1 s and any four 4.9 s.
A rack's failure takes three epochs and still ends at 2.1 s, and the fourth is left for late reports. Delaying the fourth of
four equal batches was rejected, because a third of every failed rack would wait for it. No schedule bounds the epochs under
an unbounded delay, since a report that arrives after the fourth batch must still take effect.

**Cost.** A daemon that fails 0.7 to 2.1 s into a burst waits up to 1.4 s for its batch, and a later one up to 2.8 s, where
each waited 0.7 s. A single failure, boots and shutdowns without reports are as fast as before.

**Test.** `BatchSchedule.GroupsFailuresIntoFourBatchesIfTheirReportsAreDelayedByUpTo2800Ms`.
