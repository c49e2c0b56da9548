# The Go client

Status: current.

- **Types** come from the OpenAPI document, by the generator that writes the Python types. General generators turn the `oneOf` of commands
  into a struct of pointers, and are not packaged for Debian 12's Go.
- **`net/http` repeats** a request with `Idempotency-Key` after a broken connection, and returns only the second answer. Clearing `GetBody`
  does not cover an empty body. The header is therefore stored under its lower-case name, which that check does not look up. Correctness does not
  rest on this: `Final` comes only from the member.
- **A list has one epoch for each page.** Watching from the first page's epoch converges, but an item of a later page can step back. The changes up to
  the last page's epoch are therefore applied before the list is delivered.
- A first version returned a stale answer while a member that only seemed silent still had the request. It now waits up to 3 s, as Python does.
