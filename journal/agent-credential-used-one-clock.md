# One member's clock decided an agent credential's lifetime

**Found by.** A model testing the core with stepped clocks.

**Symptom.** With one clock of three a year ahead, subscribers accepted credentials 8 days later. With one 8 days behind, they bypassed their
agents, also after the correction.

**Cause.** The member's relay signed by its wall clock, the agent took the latest credential, and only the hourly renewal replaced it.

**Fix.** The relay signs by the lower bound of the majority's clocks, and renews every credential when that time steps by over an hour. A member
that has started without quorum has only its own clock, and must still renew. So an agent keeps its credential if only the new one has expired
by its host's clock, and a subscriber refuses one that expires in over 14 days. Letting the agent ignore those too failed an existing test: an
agent with a slow clock then never renewed.

**Cost.** A subscriber whose clock is over 7 days behind connects directly. What remains: while a member has no majority's clocks, its own fast
clock can extend a credential to 14 days, or give one that becomes valid only later, for 14 days. Subscribers refuse the latter
until then, so during such an outage new ones get no map from that agent.

**Test.** The last two tests of `tests/integration/agents/test_agent_credentials.py`.
