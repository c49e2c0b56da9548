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

## After a failure on a record

A mark that was already set first stayed, so attached subscribers waited for an agent without memory even after the
record's repair. The agent now looks up the records of its quarantine file in the newest epoch, which needs no index. Once
they are gone, or if its failure was only an exception, it clears the mark and suspends with the code `limit_exceeded`. A
library leaves its wait on that code; one of 0.4 does so only if it was still attached.

A crash that named no record releases nobody, because nothing shows its repair, and a direct connection could end the
applications.

## Tests

`test_readers_of_an_agent_without_memory_connect_directly` and
`test_readers_leave_an_agent_without_memory_after_the_repair_of_its_record` in `tests/integration/test_subscriber_poison.py`.
A model auditing the release saw the second fail without the suspension's new code.
