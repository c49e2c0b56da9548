# A Python subscriber missed the sections of a widened grant (S36)

**Found by** a model testing the clients.

**Symptom.** On a filtered host, the fresh `state` lacked the access section until the next epoch, although `state.sections` named it.

**Cause.** The agent publishes the grant's epoch, fetches the whole map, and publishes the same epoch again. The subscriber compared only epochs.

**Fix.** It also compares the sections, by the new `clustermap_get_sections`, and queues a snapshot that repeats the epoch. `state.sections` are those that it holds.

**Cost.** The package needs the library of 0.7. In C and C++, updates still increase strictly: `get_map()` has the sections at once, and the next update has a gap.

**Test.** `test_widened_grant_reaches_a_subscriber_of_a_filtered_host_without_a_later_epoch`.
