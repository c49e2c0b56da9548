# `fetch_past_map` denied an epoch that another member retained (S38)

**Found by** a model testing the clients.

**Symptom.** With unequal `retained_epochs`, the subscribers below some members got the final error `not_found`.

**Cause.** A member's relay read only its own replica.

**Fix.** For a trimmed epoch, it asks the relays of the other reachable members for their ranges, reads the page from the first that has it, and passes it through its own canary.
That also serves agents, rack relays and older libraries. Rejected: moving the subscriber to another relay, which an agent would do for a whole host without knowing the member
above it; and sending the query itself to all, which would return a page from each relay process over the links of consensus.

**Cost.** A read of a trimmed epoch takes one or two more round trips. If a reachable member's relays are silent, it delays the relay's reads by 1 s, and the answer is
`not_found`, as it is while the retaining member is unreachable or runs 0.6.

**Test.** `test_each_relay_serves_an_epoch_that_only_one_member_retains`.
