#pragma once

#include <string_view>

#include "client/subscription/subscription_options.h"
#include "clustermap/identity.h"

// The identity proofs of the data path; docs/identity.md has the format. The functions are thread-safe, and throw as
// the functions of these names in clustermap/client.h do.
namespace clustermap::client {

// The process that proves or verifies.
struct LocalParty {
  std::string_view cluster_id;
  const SubscriptionOptions& options;
};

std::string prove_identity(const LocalParty& prover, const Principal& verifier, std::string_view channel_binding);
PeerIdentity verify_proof_signature(const LocalParty& verifier, std::string_view proof,
                                    std::string_view channel_binding, std::string_view peer_address);
// Throws `unauthenticated` or `blocklisted` unless check_identity() allows `peer`.
void require_identity(const ClusterMap& map, const PeerIdentity& peer);

}  // namespace clustermap::client
