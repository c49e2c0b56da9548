#pragma once

#include <openssl/types.h>

#include <string_view>

// An external CA also issues certificates to others, with names of their choice. The cluster directory therefore has an
// endorser, whose certificate is in ca.pem. It signs a second certificate with the name and the key of each node, which
// the node sends after its chain. The endorser is no CA, so neither certificate is valid in TLS by itself.
namespace clustermap::net {

// The common names of the cluster's own CA and of its endorser are these and the cluster id.
inline constexpr std::string_view kAuthorityNamePrefix = "clustermap ";
inline constexpr std::string_view kEndorserNamePrefix = "clustermap endorser ";
inline constexpr size_t kClusterIdBytes = 16;

bool has_endorser(X509_STORE* store);
// Whether `store` has an external CA and no endorser.
bool lacks_endorser(X509_STORE* store);
// Whether the certificate that `verifier` has verified is from the cluster's own CA, or has an endorsement.
bool is_cluster_certificate(X509_STORE_CTX* verifier);
// As X509_verify_cert_error_string(). X509_V_ERR_APPLICATION_VERIFICATION stands for a missing endorsement.
const char* describe_verification_error(long error);

}  // namespace clustermap::net
