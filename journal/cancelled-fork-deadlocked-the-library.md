# Cancelling a thread in `fork()` deadlocked the library

**Found by.** A model testing the clients.

**Symptom.** An application cancelled threads that start child processes. The library's next connection blocked forever.

**Cause.** The fork handler slept while it waited for its ticket, which is a cancellation point, and nothing released the
ticket of a cancelled thread. The child's handler had two more, `open()` and `close()`, which could end the child before
`fork()` returned.

**Fix.** Both disable cancellation meanwhile.

**Cost.** None.

**Test.** `ForkBlockerDeathTest.ForkIsNoCancellationPoint`.
