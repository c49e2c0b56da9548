#pragma once

#include <openssl/x509.h>

namespace clustermap::net {

// The whole days until `certificate` expires, or -1 if it has expired.
inline int count_remaining_days(const X509* certificate) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(certificate));
  return days < 0 || seconds < 0 ? -1 : days;
}

}  // namespace clustermap::net
