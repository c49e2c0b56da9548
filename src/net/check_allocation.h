#pragma once

#include <openssl/x509v3.h>

#include <new>

namespace clustermap::net {

// Returns `object`, the result of one of OpenSSL's allocating functions. Throws std::bad_alloc if it is null.
template <typename T>
T* check_allocation(T* object) {
  if (object == nullptr) throw std::bad_alloc();
  return object;
}

// OpenSSL reports success if it lacks memory for a certificate's key or extensions, and never decodes them again.
inline bool is_fully_decoded(X509* certificate) {
  return X509_get0_pubkey(certificate) != nullptr && X509_check_purpose(certificate, -1, 0) == 1;
}

}  // namespace clustermap::net
