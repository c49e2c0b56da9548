#pragma once

#include <openssl/ssl.h>

namespace clustermap::net {

// The whole days until `certificate` expires, or -1 if it has expired.
inline int count_remaining_days(const X509* certificate) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(certificate));
  return days < 0 || seconds < 0 ? -1 : days;
}

// Of the certificate of `context` and its intermediate CAs, the one that expires first. Peers refuse it from then on.
inline const X509* find_first_expiring_certificate(SSL_CTX* context) {
  const X509* first = SSL_CTX_get0_certificate(context);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    const X509* certificate = sk_X509_value(chain, index);
    if (ASN1_TIME_compare(X509_get0_notAfter(certificate), X509_get0_notAfter(first)) < 0) first = certificate;
  }
  return first;
}

}  // namespace clustermap::net
