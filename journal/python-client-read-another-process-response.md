# The Python client read another process's response

**Found by** a model testing the clients with `multiprocessing`: 6 of 120 acknowledged fences were never applied.

**Cause.** A child of `fork()` inherited the idle TLS connections. Two processes wrote to one, the server accepted the first
request, and the other process read its response. Nothing compared the response's `request_id` with the request's.

**Fix.** `Transport` records its process id, and creates new connection pools and locks when that differs. A process id also
covers a fork from C, which runs no `os.register_at_fork` handler. A result of a write or of `get_result` with another
request id is an invalid response, so the request is retried. Other reads carry no id, and rely on the first part.

That alone left about one child in 1,000 blocked forever. Each attempt ran in a new thread, which takes a global lock of OpenSSL
as it exits, just when a caller that has its response may fork. Joining the thread would not help, because `join` returns before
the thread's native destructors run. Attempts now run in threads that never exit.
A loop of requests and forks blocked 2 of 2,403 children before, and none of 7,804 after.

**Cost.** A process keeps as many idle threads as it has had concurrent attempts.

**Tests.** `test_python_client_responses.py`: `test_forked_children_and_their_parent_get_their_own_responses`,
`test_thread_of_an_attempt_does_not_exit` and `test_response_to_another_request_is_discarded`.
