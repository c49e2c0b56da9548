# One principal's reads of a result disconnected the gateway

Found by a model testing the REST API.

**Symptom.** With 150 concurrent `GET /v1/commands/ID` for a batch of 1 MB, the replica disconnected its gateway 86 times in
15 s, and most fences of another principal got 504.

**Cause.** Each reply carried the command's body, which nothing used, and these lookups bypassed the principal's queue of
history reads. The replica disconnects a role with 64 MiB of unread replies. The lookup for a refused retry and the search for
`/v1/commands?since=TIME` bypassed the queue too.

**Fix.** The reply has no body, and a principal has one lookup in progress. Lookups have a queue of their own, so that a retry
does not wait for the principal's watches.

**Cost.** One principal's lookups on one member take turns.

**Test.** `test_reads_of_large_command_do_not_disconnect_gateway` in `tests/integration/test_principal_isolation.py`.
