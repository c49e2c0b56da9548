#pragma once

#include <string>

// ECDSA P-256 certificates in PEM format. These functions throw std::runtime_error.
namespace clustermap::server {

struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

CertifiedKey create_authority(const std::string& cluster_id);

// The certificate authenticates `common_name` as a client, and as a server at `host`, a DNS name or an IP address.
CertifiedKey issue_certificate(const CertifiedKey& authority, const std::string& common_name, const std::string& host,
                               int validity_days);

// Returns `byte_count` unpredictable bytes in hexadecimal.
std::string generate_random_hex(int byte_count);

}  // namespace clustermap::server
