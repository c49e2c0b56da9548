#pragma once

#include <openssl/ssl.h>

#include <chrono>
#include <optional>

#include "base/record_reader.h"
#include "gateway/health/warning.h"

// What becomes too old by itself: backups, tokens and certificates.
namespace clustermap::gateway {

struct TokenExpiry {
  std::string_view name;
  int64_t expires_at_ms;
  uint32_t ttl_seconds;  // 0 if it is unknown.
};

// Both are Unix times.
struct CertificateExpiries {
  int64_t own_time_s;        // Of this member's certificate, or of an intermediate CA that expires before it.
  int64_t authority_time_s;  // Of the CA certificate that expires first.
};

// Until the first backup, the age is that of the generation. Returns nullopt if the map has neither.
std::optional<std::chrono::milliseconds> find_backup_age(const RecordReader& records, int64_t now_ms);
// Sorted by name. Omits the tokens without an expiry, and the secrets that a rotation has replaced.
std::vector<TokenExpiry> list_token_expiries(const RecordReader& records);
CertificateExpiries read_certificate_expiries(SSL_CTX* context);

// These append their warnings.
void check_backup_age(const RecordReader& records, int64_t now_ms, std::vector<Warning>& warnings);
// A token has a warning for a fifth of its lifetime, at most a week, before its expiry and as long after it. So one
// that is renewed in time never has one, however short its lifetime is.
void check_token_expiries(const RecordReader& records, int64_t now_ms, std::vector<Warning>& warnings);
void check_certificates(SSL_CTX* context, std::vector<Warning>& warnings);

}  // namespace clustermap::gateway
