# An applied command was answered `refused`

Found by a model testing the REST API.

**Symptom.** A `pool.update` that deleted 400 overrides got 429 `refused` while its token uploaded bulk batches. The pool was
resized.

**Cause.** The HTTP server replaces a response above 16 KiB with `overloaded` when the principal's buffers are full. It assumed
that every result is smaller, but the list of deleted overrides has up to 128 KiB. Cancellations return the same result.

**Fix.** A response that carries the outcome of a command may use a reserve of 16 MiB beyond both buffer limits. If unread
outcomes have filled that too, it becomes 504 `unknown`, and a retry returns the result. An exemption without a limit would
let one token hold 384 MiB in responses that it never reads.

**Cost.** Up to 16 MiB more in the gateway.

**Test.** `test_large_result_is_answered_while_uploads_fill_buffer_budget` in `tests/integration/test_final_outcomes.py`.
