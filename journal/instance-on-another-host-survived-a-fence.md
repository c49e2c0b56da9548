# An instance on another host than its assignment survived the fence (A6, S21, S31)

**Found by** the project's journal (A6), a model testing leads from a review (the migration, S21), and a model testing limits (S31).

**Symptom.** `host fence Y --wait` exited with 0, and an instance on Y that was assigned to X still wrote: if Y was silent, if the member
that fed it was paused, or if 1,000 later sessions preceded it. `client assign vm source target --host X` on an unassigned VM made such an
assignment. A reader's 1,000 requests for coverage blocked other principals' fences.

**Cause.** Nothing compared an instance's host with its assignment, except a search of the session lists, whose gaps counted as absence.

**Fix.** [Agents and relays refuse such an instance](fence-coverage-follows-from-the-map.md), and the search is deleted. A command no longer gives one host to two
instances that may already be running.

**Cost.** An assignment's `host` must be the name of the agent and of the daemons. A relay that admits a located client directly keeps an index of the
daemons' addresses. Agents of 0.6 still admit such an instance.

**Test.** `test_location_fences.py`, `host_addresses_test.cc`, `fence_coverage_test.cc`, and `TwoInstancesThatMayBeRunningDoNotGetOneHost`.
