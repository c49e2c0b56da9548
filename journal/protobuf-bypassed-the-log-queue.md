# A malformed hello blocked a relay on a full log pipe

Status: current. Found by a model testing consensus and the supervisor.

While standard error was a full pipe, one hello with invalid UTF-8 stopped a relay process until the supervisor killed it after
30 s. libprotobuf's default log handler wrote to standard error on the event loop.

`configure_logging` now routes those messages to the log queue at level debug. The message of a violated invariant was also
written directly, and now waits at most 1 s before the abort. The client library leaves the handler to its application.

`test_invalid_utf8_in_a_hello_does_not_bypass_the_log_queue` fails without the fix.
A model auditing the release added `CheckDeathTest.AFullLogPipeDoesNotPreventTheAbort`, and saw it fail without the timeout.
