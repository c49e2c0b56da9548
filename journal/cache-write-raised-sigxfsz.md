# A cache write beyond `RLIMIT_FSIZE` ended a C application

**Found by.** A model testing commands and reads.

**Symptom.** With `prlimit --fsize` and a `cache_directory`, the process died of SIGXFSZ.

**Cause.** With the C API, the cache was written by threads that did not block that signal.

**Fix.** The writes of the cache and of the high-water mark compare with the limit first, and fail with `EFBIG`. The
cache's own thread, which blocks signals, was not enough: the application's thread writes the mark, and can start the
thread of a snapshot.

A model testing the library then found one more such write: the file `indexed`, at a start on an existing cache.

**Cost.** One `getrlimit` for each write to a file.

**Test.** `tests/integration/test_library_file_size_limit.py`, and `test_cached_start_survives_a_file_size_limit` in
`tests/integration/test_library_cache_files.py`.
