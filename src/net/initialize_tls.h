#pragma once

namespace clustermap::net {

// Runs OpenSSL's one-time initializations, once per process. OpenSSL never repeats one that has failed, so a process
// that may need TLS only when it is short of memory calls this at its start. Throws std::bad_alloc.
void initialize_tls();

// Frees OpenSSL's state of this thread within an os::ForkBlocker. The thread's exit would do so without one.
void release_tls_thread_state();

}  // namespace clustermap::net
