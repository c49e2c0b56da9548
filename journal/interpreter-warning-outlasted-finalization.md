# `module_interpreted` outlasted the finalization

**Found by.** A model testing upgrades.

**Symptom.** The warning stayed until that member's own gateway ran a request.

**Cause.** `WorkerPool` kept a flag from its latest result.

**Fix.** It keeps the hash of the interpreted module, and compares that with the active one.

**Cost.** None.

**Test.** `test_finalization_ends_the_interpreter_warning_of_an_idle_gateway` in `tests/integration/test_upgrade.py`.
