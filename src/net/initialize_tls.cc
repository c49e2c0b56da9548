#include "net/initialize_tls.h"

#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <mutex>

#include "net/check_allocation.h"

namespace clustermap::net {

void initialize_tls() {
  static std::once_flag initialization;
  std::call_once(initialization, [] {
    SSL_CTX_free(check_allocation(SSL_CTX_new(TLS_method())));
    RAND_status();
  });
}

}  // namespace clustermap::net
