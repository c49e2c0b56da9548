# A higher min_size stopped a degraded PG

Found by a model that checked the guards for related mistakes.

**Symptom.** With one of three daemons down, an unforced `min_size` of 3 applied, and every read timed out.

**Cause.** Acting sets were compared with `min_size` only when a daemon's record changed.

**Fix.** The module cannot place every PG, so a higher `min_size`, also one that follows `size`, is now a guarded command.
The controller requires that many up daemons in each PG that could serve before, and they travel as evidence.

**Cost.** The command needs an answer of the leader's controller, unless no daemon is up.

**Test.** `test_higher_min_size_needs_as_many_up_daemons` in `test_guard_copies.py`.
