#include "net/initialize_tls.h"

#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <mutex>

#include "net/check_allocation.h"
#include "os/fork_blocker.h"

namespace clustermap::net {

void initialize_tls() {
  const os::ForkBlocker fork_blocker;
  static std::once_flag initialization;
  std::call_once(initialization, [] {
    SSL_CTX_free(check_allocation(SSL_CTX_new(TLS_method())));
    RAND_status();
  });
}

void release_tls_thread_state() {
  const os::ForkBlocker fork_blocker;
  OPENSSL_thread_stop();
}

}  // namespace clustermap::net
