# Subscribers stayed off their agent (S46)

**Found by** a model testing the clients.

**Symptom.** (a) After one `fetch_attachments()` behind an agent of 0.5, a client was stale 90% of the time. (b) Under load, a daemon with a cache never returned to its agent.

**Cause.** (a) That agent closes the connection on the unknown request, which the library repeated on each new one. (b) The direct connection raised the mark during
the handshake, and the agent's epoch was then below it.

**Fix.** (a) The greetings of 0.5 and 0.6 are alike, so the library learns from the `malformed` that follows its request. It sends none on the next connection, whose end
may be the agent's upgrade. (b) The mark is compared with the epoch that `get_map()` will return, which is at least the one that the process holds.

**Cost.** Behind an agent of 0.5, the call still times out, and costs one reconnection.

**Test.** `test_fetch_attachments_ends_one_connection_to_an_agent_of_release_0_5` and `test_daemon_returns_under_load_to_an_agent_that_lags_behind_its_direct_connection`.
