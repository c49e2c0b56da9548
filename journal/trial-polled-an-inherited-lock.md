# A trial hung on an inherited lock of tcmalloc

**Found by** a model testing the [trials without fork handlers](trial-runs-fork-handlers.md), which caused it.

**How it showed.** A C application with tcmalloc 2.10, and one thread that kept allocating, got no past map within 10 s. With
glibc's allocator or jemalloc it did.

**Cause.** A child counted as stalled only while it used no CPU time at all. tcmalloc wakes up to poll a held lock.

**Fix.** A child counts as stalled if it uses at most 2 ms in each of three consecutive periods of 100 ms.

**Cost.** On an overloaded host, a working child may be replaced by one of `fork()` more often.

**Test.** `AChildThatPollsAnInheritedLockIsReplaced` in `crash_guard_test.cc`.
A model auditing the release saw it fail without the fix.
