#pragma once

#include <openssl/types.h>

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/record_reader.h"
#include "base/result.h"

// An encoded pb::AgentCredential: a member's statement that the map lists an agent's key.
namespace clustermap::net {

// Bounds the time for which the key of a removed agent can deceive a subscriber.
inline constexpr std::chrono::hours kAgentCredentialLifetime{7 * 24};
inline constexpr std::chrono::hours kAgentCredentialRenewalInterval{1};

// Signs with the certificate and the private key of `context`. Throws std::runtime_error if OpenSSL fails.
std::string issue_agent_credential(SSL_CTX* context, std::string_view cluster_id, std::string_view host,
                                   std::string_view public_key, int64_t unix_time_ms);

// Verifies nothing else. A malformed credential counts as expired.
bool has_credential_expired(std::string_view encoded_credential, int64_t unix_time_ms);

struct AgentClaims {
  std::string public_key;
  int64_t expires_at_ms = 0;
};

// Returns `tls_error` for an invalid credential. `records` and the deny list beside `ca_file` can revoke the issuer.
Result<AgentClaims> verify_agent_credential(std::string_view encoded_credential, const std::filesystem::path& ca_file,
                                            std::string_view cluster_id, const RecordReader& records,
                                            int64_t unix_time_ms);

}  // namespace clustermap::net
