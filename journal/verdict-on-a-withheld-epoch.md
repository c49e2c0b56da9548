# An agent asks a member for a verdict on a withheld epoch

Status: current.

## Problem

While the canary held the feed, an agent or a standalone relay admitted an instance whose fence was acknowledged. It had
the last good epoch, and took its failed read barrier for a loss of quorum.

The rule that this broke: a node may decide by an unconfirmed epoch only if it cannot ask anyone who knows better.

## Options

| Option | Result |
| --- | --- |
| Admit nobody during a hold | One bad record would stop every VM's start, which is what the canary exists to prevent |
| Send the withheld fences and revocations down the tree | Any of them may be the record that ends the node, and each node would hold a second, unhashed map |
| Ask a member about each new identity | Chosen. The answer is a sentence |

The query is sent only after the barrier has failed, so a healthy admission costs nothing more. A relay passes it up, and
the member answers after a read barrier of its replica, which does not wait for the canary. A node judges only if its
epoch is newer than the asker's, so a member that lags refuses nobody.

## Limits

A node without a connection decides at once, and one whose upstream is silent or of release 0.5 after at most 1.5 s. A
running subscriber gets no epoch during a hold, and so does not learn of its fence.

## Test

`test_a_fence_refuses_an_instance_at_an_agent_and_a_relay_below_a_member` in `tests/integration/poison/test_canary.py`.
