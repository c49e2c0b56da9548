# Trimming outran the example store's search for past intervals

**Found by** a model testing the clients and the example store.

**Symptom.** A PG's daemons returned after their last interval was trimmed. At 165 epochs per second, the PG was still inactive
after 60 s with every daemon up.

**Cause.** The primary searched for the oldest retained epoch, with a download of all later ones at each step, and then fetched its
map. That had been trimmed meanwhile, so the attempt started again.

**Fix.** At the first trimmed epoch, the primary asks every daemon, and skips the search if their answers suffice with all past
intervals unknown. After a search, it accepts a later map than the oldest, and treats the epochs before that one as unknown.

**Cost.** Every daemon is queried also where a retained interval has a newer copy.

**Test.** `test_pg_peers_although_the_oldest_epoch_is_trimmed_during_each_attempt` in
`tests/object_store/test_store_unknown_intervals.py`.

An independent model ran that test 12 times, three at once on one core, and tried new pools and splits after trimming. All PGs peered.
