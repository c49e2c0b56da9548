# An agent's lack of memory stranded its subscribers

Status: current. Found by a model testing the client library.

## Symptom

`mmap` failed in an agent under `RLIMIT_AS` while it indexed an epoch. The host's daemon reported `index_failed`, and had
no serving map even 44 s after the agent was killed.

## Cause

The agent marked its store as failing after any exception in indexing. That mark tells subscribers that a record is the
cause, so they wait for the agent instead of connecting directly.

## Fix

After `io_error`, the agent leaves the mark alone and suspends its service, as it does when no relay admits it. Its
subscribers connect directly, and return once a retry has indexed the newest epoch. The protocol is unchanged.

Exiting was rejected without being built: an agent that restarts from its cache within a second would take its
subscribers back before they fall back.

A mark that is already set stays, because the agent cannot tell whether the record was repaired, and a direct connection
could crash the applications. In that double fault, attached subscribers still wait for the agent.

## Test

`test_readers_of_an_agent_without_memory_connect_directly` in `tests/integration/test_subscriber_poison.py`.
