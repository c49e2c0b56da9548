# A null element of `addresses` restarted a daemon's connections

**Found by** a model reviewing the [restart after a failed allocation](sending-call-without-memory.md). No release has it.

**Symptom.** `clustermap_boot_daemon()` with a null address returned `internal`, and the client was stale until it had reconnected.

**Cause.** The constructor of `std::string` threw `std::logic_error` inside `send_or_restart`.

**Fix.** The addresses are converted before that call, and a null pointer counts as an empty address. The result is `invalid_argument`,
which restarts nothing. There is no cost.

**Test.** `tests/client_library/c_driver.c`, which `test_every_function` in `tests/integration/test_c_api.py` runs.
