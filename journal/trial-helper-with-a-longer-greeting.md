# The library trusted a trial helper with other code (S49)

**Found by.** A model running the simulator after a full build.

**Symptom.** On a busy machine, `clustermap-sim` failed with `index_failed`.

**Cause.** The helper of the builds with injected bugs greets with the code hash and `-faults`. The library compared only a prefix, and took
the remaining bytes for a passed trial. It then sent its next request early, the helper could not parse the input and exited with 0, and the
library took that for a crash on the map.

**Fix.** The greeting ends with a terminator, and a reply must be exactly one newline. An exit with 0 counts as an interruption, after which
the epoch is tried again.

**Cost.** None. A library only ever accepted the helper of its own sources.

**Test.** `TrialProcessTest.*` in `tests/unit/client/trial_test.cc`.
