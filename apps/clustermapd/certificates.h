#pragma once

#include <string>
#include <vector>

#include "net/peer_identity.h"

// ECDSA P-256 certificates in PEM format. These functions throw std::runtime_error.
namespace clustermap::server {

struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

CertifiedKey create_authority(const std::string& cluster_id);
// Returns the certificate in `bundle` that belongs to `private_key`.
CertifiedKey find_authority(const std::string& bundle, const std::string& private_key);
// Returns a certificate for the key of `new_authority` from `old_authority`. A node that sends it after its own is
// trusted by a peer that knows only the old CA. Both CAs have one name, so it does not count against the path length.
std::string issue_link_certificate(const CertifiedKey& old_authority, const CertifiedKey& new_authority);
// Of the first certificate in `pem`.
net::PeerIdentity read_identity(const std::string& pem);

// The certificate authenticates `common_name` as a client, and as a server at `host` and at `alternative_names`, which
// are DNS names or IP addresses.
CertifiedKey issue_certificate(const CertifiedKey& authority, const std::string& common_name, const std::string& host,
                               int validity_days, const std::vector<std::string>& alternative_names = {});

// The following serve an external CA, whose key is elsewhere. Each accepts certificates in PEM format, or one in DER.

// See net/endorsement.h.
CertifiedKey create_endorser(const std::string& cluster_id);
std::string issue_endorsement(const CertifiedKey& endorser, const std::string& common_name,
                              const std::string& private_key);

std::string generate_private_key();
// Returns a PKCS #10 request for what issue_certificate() would issue.
std::string create_request(const std::string& private_key, const std::string& common_name, const std::string& host,
                           const std::vector<std::string>& alternative_names);
// Returns the first certificate in `bundle`, which must be that of a root CA.
std::string read_root_certificate(const std::string& bundle);
// Returns the certificate for `private_key` in `bundle`, followed by the intermediate CAs in `bundle` that lead to one
// of `trusted_authorities`. It must be valid now for everything that create_request() asks for.
std::string build_chain(const std::string& bundle, const std::string& trusted_authorities,
                        const std::string& private_key, const std::string& common_name, const std::string& host,
                        const std::vector<std::string>& alternative_names);

// Returns `byte_count` unpredictable bytes in hexadecimal.
std::string generate_random_hex(int byte_count);

}  // namespace clustermap::server
