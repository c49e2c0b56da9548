#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "clustermap/cluster_map.h"

// Who is at the other end of a connection on the data path. See Client::prove_identity() and the manual's page on
// identity proofs.
namespace clustermap::inline v1 {

inline constexpr size_t kMaxProofBytes = 512;
inline constexpr size_t kMinChannelBindingBytes = 16;
inline constexpr size_t kMaxChannelBindingBytes = 255;

// A daemon or a client: set exactly one.
struct Principal {
  std::optional<DaemonId> daemon_id{};
  std::string client_name{};
};

// A process that has proved that it holds `public_key`. For a daemon, `name` is empty.
struct PeerIdentity : ClientCredentials {
  std::optional<DaemonId> daemon_id{};
};

// Whether `map` lists the peer's key and has no fence of its instance or address. Never returns kForbidden.
// A connection outlasts a map, so call this for each request, unless ClusterMap::authorize_client() or
// authorize_namespace() does the same. A client peer needs the access section. A daemon peer needs the topology, and
// its address is checked only if `map` has the access section.
[[nodiscard]] AccessDecision check_identity(const ClusterMap& map, const PeerIdentity& peer);

}  // namespace clustermap::inline v1
