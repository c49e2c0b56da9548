# A past map mixed records of two epochs (C7)

**Found by** a model testing the clients.

**Symptom.** After a narrowed grant, `fetch_past_map` had a client that its epoch had revoked.

**Cause.** A reconstruction from a checkpoint with more sections changed only the mask. No delta updated the other records, and no hash covered them.

**Fix.** `select_sections` drops them, for the base of a replay and of a rewind.

**Cost.** None; it takes constant time.

**Test.** `test_past_map_has_no_record_of_a_section_that_the_grant_has_lost`.
