#include "net/initialize_tls.h"

#include <openssl/decoder.h>
#include <openssl/kdf.h>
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
    // The first fetch of an operation's algorithm registers all of that operation. SSL_CTX_new() omits these three.
    EVP_KDF_free(check_allocation(EVP_KDF_fetch(nullptr, "HKDF", nullptr)));
    EVP_MAC_free(check_allocation(EVP_MAC_fetch(nullptr, "HMAC", nullptr)));
    OSSL_DECODER_free(check_allocation(OSSL_DECODER_fetch(nullptr, "EC", nullptr)));
  });
}

void release_tls_thread_state() {
  const os::ForkBlocker fork_blocker;
  OPENSSL_thread_stop();
}

}  // namespace clustermap::net
