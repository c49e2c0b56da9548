# An expiry fails closed

Status: current. Replaces [the waiver of an agent's expiry](expired-agent-credential.md), and removes the limit of
[the first fix for tokens](clock-step-admitted-an-expired-token.md).

## Problem

Three paths accepted an expired credential:

- After a backward step of a member's clock, an expired token read until the replica's next status.
- A member that started without quorum judged tokens by its own clock.
- A subscriber that was cut off accepted an agent's expired credential, and then stopped trying the cluster. An attached
  one never checked the expiry again. So the key of a removed agent could serve forged maps without end.

The rule that they broke: an expiry is the only bound on a credential whose revocation a node may have missed, so doubt
about it must refuse.

## Tokens

The replica now pairs the majority's time with `CLOCK_BOOTTIME`, which never steps. Without any agreed time, only tokens
without an expiry read. One always exists, because the last such admin token cannot be revoked.

Accepting the own clock if it is later than the last committed timestamp was rejected: a clock that is slow by less than
the outage passes that check.

## Agents

| Option | Result |
| --- | --- |
| Keep the waiver, but go on trying the cluster | Still forged maps during an outage, and without end for a subscriber that may not connect directly |
| Waive only for an agent that runs as root or as the subscriber | Sound, but the packaged agent has a user of its own, so it would serve no deployment |
| Let the member sign the map's hash | The agent's last epoch is later than its last credential, and the epoch hash is not made to resist forgery |
| No waiver, and any member renews a credential, also without quorum | Chosen |

Committed epochs are still served without quorum, for as long as the agent reaches one member. The cost: after 7 days
without any member, a new subscriber gets no map from its agent. Running ones keep theirs.

A first design reconnected at the expiry. That would have made every subscriber of a host stale at once, each week. The agent
now sends each renewal, and the library verifies the newest only when the previous one expires.

## Test

`tests/integration/agents/test_agent_credentials.py` and `tests/integration/consensus/test_clock_skew.py`.
