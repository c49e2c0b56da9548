# A Python subscriber missed the sections of a widened grant (S36)

**Found by** a model testing the clients.

**Symptom.** On a filtered host, the fresh `state` lacked the access section until the next epoch, although `state.sections` named it.

**Cause.** The agent publishes the grant's epoch, fetches the whole map, and publishes the same epoch again. The subscriber compared only epochs.

**Fix.** It also compares the sections, by the new `clustermap_get_sections`, and updates `state` at once. The next update is a snapshot. `state.sections` are those that it holds.
The first version queued a snapshot that repeated the epoch, which broke the promise that a client's epochs increase strictly.

**Cost.** The package needs the library of 0.7. A program that reads only updates gets the sections with the next epoch, as in C and C++.

**Test.** `test_widened_grant_reaches_a_subscriber_of_a_filtered_host_without_a_later_epoch`.
