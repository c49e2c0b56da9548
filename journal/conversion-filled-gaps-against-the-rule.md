# S14: the conversion pinned missing shards against the rule

**Found by** a model following public reports about Ceph.

**Symptom.** After a host's failure, a few daemons were assigned 130% of their capacity, and PGs broke their pool's rule.

**Cause.** The tool probed OSD ids linearly for another host, and knew neither the weights nor the rule.

**Fix.** It writes -1 for the gap, and placement fills it as for any pinned daemon that is out. The tool's own choice is deleted. Ceph's `up`
set was the alternative, but mixed with the acting set it can break the rule too, and a pin would declare that an empty disk has the data.

**Cost.** A backfill that Ceph had begun starts again on another daemon.

**Test.** `test_shards_of_a_failed_host_get_daemons_by_the_rule`. A test with one gap for each pool also passed without the fix.
