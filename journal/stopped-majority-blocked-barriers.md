# Barriers failed while most daemons were down and one was marked lost

**Found by** a model testing the fix for [a barrier after a declared stop](barrier-after-declared-stop.md).

**Symptom.** Five of eight daemons were destroyed and marked lost, and every barrier timed out. So did four retired daemons of nine
and one lost one, with every PG clean. Release 0.4 succeeds in both.

**Cause.** The barrier required half of all daemons to hold `lost_epoch`, in case the others were only cut off.

**Fix.** It waits only for the up daemons. No rule can tell a stopped majority from one that is cut off, and the promise of the
barrier assumes a true declaration; the file above has the proof.

**Cost.** A running majority that is cut off, marked down and marked lost serves after a barrier again, as in 0.4, and as it always
did after `replace` or `remove`.

**Test.** `test_barrier_succeeds_after_a_stopped_majority_is_marked_lost` in `tests/object_store/test_store_declared_stop.py`.
