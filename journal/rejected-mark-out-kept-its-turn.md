# A rejected mark-out delayed other changes of placement (T53)

**Found by** a model testing the capacity guard.

**Symptom.** Before the finalization, with more daemons down than the 75% minimum lets out, reweights took up to 5.6 s. After it, they took 0.2 s.

**Cause.** The module rejected each repetition of the automatic mark-out, and the guard waited for its writes until the timeout of its turn.

**Fix.** A rejection ends that turn. It names the turn by number, so that a late reply ends no other.

**Cost.** None. A gateway's command that is rejected after its permit still keeps its turn until the timeout.

**Test.** `RejectedCommandEndsItsTurnAtOnce`.
