# `undo` compared a pool's current name with former ones

**Found by.** A model testing the clients.

**Symptom.** After a pool's rename, `undo` of a batch that shared its epoch left an attribute deleted and exited with 0.
After two pools swapped names, it restored another command's deletion. It also missed a later command that repeated the
change under the former name.

**Cause.** Items have the current name of their pool, and commands that of their time. A deletion that matched no name was
dropped.

**Fix.** The names in commands follow the later renames of the audit trail, which also works with members of 0.4. If no
command of the epoch explains a deletion of a kind that the undone command writes, `undo` fails.

**Cost.** A second scan of the later audit trail if the epoch has several commands, of which one names an override or a
pool's attribute.

**Test.** `test_undo_exactness.py`: `test_deletions_of_one_epoch_are_told_apart_after_their_pools_swap_names`,
`test_later_command_is_matched_by_its_pool_and_not_by_the_name`.
