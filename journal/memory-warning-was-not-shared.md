# `memory_limit_low` showed only on the affected member

**Found by** a model testing the operator's tools.

**Symptom.** The other members answered `ok`.

**Cause.** The code was missing from the list of warnings that a member sends to its peers.

**Fix.** It is in that list.

**Test.** `test_memory_limits.py`: `test_another_member_shows_a_low_memory_limit`.
