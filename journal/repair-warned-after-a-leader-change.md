# `clustermapd repair` warned of stale indexes although it had rebuilt them

**Found by** a model testing [the rebuild after a repair](repair-left-stale-indexes.md) with killed leaders.

**Symptom.** The tool said that the indexes may be stale, because "the request id belongs to another command".

**Cause.** After a change of leader, a member sends an unanswered submission again. The rebuild is recorded as `CONTINUE_MIGRATION`, and
the leader took every such result with a request id for a [redundant finalization](false-request-id-reused.md).

**Fix.** A retry also matches such a result by the hash of its description, like any other command.

**Cost.** None.

**Test.** `test_repair.py`: `test_rebuild_that_is_sent_again_to_a_new_leader_gets_its_result`.
