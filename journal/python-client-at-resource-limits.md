# The Python client raised a bare `OSError` for an applied write

**Found by.** A model testing commands and reads.

**Symptom.** A process without a free descriptor got `OSError(24)`, with no request id, and its fence was applied. The
limit on threads gave a `RuntimeError` likewise.

**Cause.** The check of an idle connection opened an epoll descriptor. That and the start of a thread were outside any
handler.

**Fix.** The check uses `poll`. A thread that cannot start fails one attempt.

**Cost.** None.

**Test.** `test_idle_connection_is_usable_without_a_free_descriptor` and
`test_thread_limit_after_a_sent_write_leaves_its_outcome_unknown` in
`tests/integration/test_python_client_responses.py`.
