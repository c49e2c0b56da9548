# `undo` moved a host before it removed the flag of its rack

**Found by** a model testing `undo`.

**Symptom.** `undo` of a batch that had moved a host to a new rack and set a flag there, such as an earlier `undo`, was rejected
with `not_found`.

**Cause.** The plan began with `host.move`, which deletes the flags of the vacated rack, so its `flag.unset` found none.

**Fix.** The deletions of dependent records come first, as they do before `daemon.update`.

**Test.** `test_undo_exactness.py`: `test_move_of_a_host_is_undone_with_the_flag_of_its_new_rack`.
