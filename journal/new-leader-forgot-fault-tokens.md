# A new leader gave each principal its full budget for poison

Status: current. Found by a model reading the journal.

## Symptom

A principal that had used up its fault tokens could send costly poison again right after a change of leader.

## Cause

The tokens and the faulted bodies existed only in the leader's memory.

## Fix

Every member charges each installed result to a `FaultLedger`, and a new leader starts from it. Its clock is the commands'
timestamps, because a member that catches up would otherwise charge old faults all at once. A member that has restarted or
installed a snapshot lacks the earlier faults; one fault is paid off within 85 s.

Cost: two checks for an empty table for each result on every member, and two lookups while any principal has a fault.

## Test

`test_a_new_leader_keeps_the_fault_limit_of_a_principal`, and `tests/unit/replica/fault_budget_test.cc`.

## Leads that showed no broken promise

One run each on a busy machine (load average 50 to 80 on 32 cores). The latency is that of another principal's fences.

| Lead | Result | p99 in ms, without and with |
| --- | --- | --- |
| Valid commands between poison refill the budget | With 50% and 5% worker crashes, 12 and 14 were executed in 12 s. With 0.5%, all 83 were, as designed | 23; 18, 20, 21 |
| Many watchers on one token | Their reads run one at a time: the last of 900 had its change after 1.2 s | 14; 13 |
| The gateway scans all agents on its event loop | With 100,000 agents, the maximum rose from 27 to 79 ms | 22; 40 |
| A lagging new leader refuses a new admin token | From reading: it admits nothing before it has applied all entries of earlier ballots | |
