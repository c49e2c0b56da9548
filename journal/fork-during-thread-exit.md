# A child that was forked during a thread's exit hung in OpenSSL

Status: the open case is closed by [private-openssl.md](private-openssl.md). Found by a model reviewing the client library.

**Symptom.** A thread that had used a client exited while another called `fork()`. 5 of 4,155 children then hung in
`clustermap_open()`.

**Cause.** The destructor of OpenSSL's pthread key takes a global lock, outside any `os::ForkBlocker`. Only the C++
client's own threads freed their OpenSSL state within one.

**Fix.** The library creates a pthread key when it is loaded, before it initializes OpenSSL. Each `os::ForkBlocker` sets
that key, and its destructor frees the thread's OpenSSL state within another. glibc runs the destructors in key order,
so OpenSSL's has nothing left to do. The cost is one `pthread_setspecific()` for each outermost `os::ForkBlocker`.

**What remains.** If the process has initialized OpenSSL before it loads the library, as before a `dlopen()`, OpenSSL's
key comes first and the bug remains. The destructor of a `thread_local` variable would run early enough, but glibc
[aborts if it lacks memory to register one](first-connection-without-memory.md). Such an application must load the
library first, or not fork while such a thread exits.

**Test.** `test_fork_waits_for_the_exit_of_a_thread` in `tests/integration/test_library_process.py`. Its case `openssl`
is an expected failure.
