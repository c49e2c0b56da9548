# The library has a private copy of OpenSSL

Status: current. Closes the open case of [fork-during-thread-exit.md](fork-during-thread-exit.md).

## Problem

A child of `fork()` hung in `clustermap_open()` if another thread held one of OpenSSL's global locks. The library makes
`fork()` wait for its own calls. It could not do so for the application's calls, nor for the destructor of OpenSSL's
thread state if the application had initialized OpenSSL first.

## Options

| Option | Result |
| --- | --- |
| An `OSSL_LIB_CTX` | The plan, and wrong. With OpenSSL 3.0.19, a ClientHello in a new context took 25 locks, and 6 of them were those of the default context. The thread's exit took 3, and 1 was shared |
| `OPENSSL_thread_stop()` after each call | Closes the case of the exiting thread only, and discards the application's state of that thread |
| A `thread_local` destructor | The same case only, and glibc aborts if it lacks memory to register it |
| **Linking `libssl.a` and `libcrypto.a` into `libclustermap.so`** | Chosen. The export list hides them, so no lock or key is shared. No source code changes |

## Cost

An update of the system's OpenSSL no longer reaches the library: it must be rebuilt. The Debian package declares that in
`Built-Using`. The servers and the agent still link OpenSSL dynamically.
