# A drain of daemons in maintenance ignored the step limit

**Found by** a model testing the example store. One step for a stopped rack moved 23% of the copies while most PGs were degraded.

**Cause.** The planner drains a failed daemon at once, because waiting for clean PGs would never end. It took every daemon that was
down for a failed one.

**Fix.** A daemon that is in, and in maintenance, is expected to return, so it is drained in steps. The runbook now states the
exception for failed daemons.

**Cost.** Such a drain waits until the daemons are back, or their maintenance has ended.

**Test.** `ReweightPlanTest.StoppedDaemonInMaintenanceIsDrainedInSteps`.
