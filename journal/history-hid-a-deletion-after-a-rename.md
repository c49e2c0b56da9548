# `history` hid a deletion after another pool took the name

**Found by.** A model that compared `history` with the lists after each random command.

**Symptom.** After pool `live` was deleted and `next` renamed to `live`, `history attribute pool:live KEY` omitted the
deleted attribute, and said `complete`.

**Cause.** It searched for earlier records only before the creation of the current one, which got the name later.

**Fix.** Only a change under the requested name narrows the search, as was already so for pools. The rows of each record
stay together, so their epochs need not descend throughout.

**Cost.** None.

**Test.** `test_history_shows_the_deletion_of_a_record_whose_name_a_renamed_pool_has_taken`.
