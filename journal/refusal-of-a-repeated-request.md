# A refusal hid an applied command

Status: current.

## Problem

Go's `net/http` repeats a POST that has an `Idempotency-Key` when its connection breaks, and tells the caller nothing.
Behind a proxy, the first attempt was applied, and the second reached a member without quorum. The caller saw one request
and one 503 `refused`. The manual's warning concerned only an earlier `unknown`, which this caller never got.

The rule that this broke: an answer describes one attempt, but the caller asks about the request id.

## Options

| Option | Result |
| --- | --- |
| Answer `unknown` to every failed write with a key | Contradicts the promise that writes without quorum are refused, and changes what existing programs see for a typo |
| Record each refusal in the log | Impossible without quorum, and a malformed request would cost a commit |
| A field `final` | Chosen. A program that ignores it sees no change |

A refusal is final only if the member generated the id. The Python client overrides that for an id that it generated
itself, if it has made every attempt.

## A proxy in front of the Python client

The client first assumed that it had, which is false behind a proxy that terminates TLS and repeats requests. It inferred a
fact that nobody had stated: that the connection ends at the member.

| Option | Result |
| --- | --- |
| Never override `final` | `RefusedError` and `UnavailableError` would no longer say that nothing has changed, also without a proxy |
| Cancel after every refusal | A typo would cost a commit, and every write without quorum would be unknown |
| Compare addresses or certificates | NAT changes the address, and a proxy may have a member's certificate |
| Compare the TLS channel binding, and cancel only if it differs | Chosen. Direct connections behave as before |

## Wrong guesses

`request_id_reused` looked final, since the id is bound to other bytes. But a caller may have serialized the same command
twice, and the first form may be applied. A malformed body looked final too, but the verdict depends on the active module.
Both exceptions went: a cancellation gives the final answer in every case.

## Test

`tests/integration/rest_api/test_final_answers.py`.
