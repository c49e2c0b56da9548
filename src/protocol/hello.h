#pragma once

#include "base/features.h"
#include "protocol/local.pb.h"

namespace clustermap {

// The version of local.proto and peer.proto.
inline constexpr uint32_t kReplicaProtocolVersion = 1;

inline pb::Hello make_hello(const std::string& cluster_id, pb::ProcessRole role) {
  pb::Hello hello;
  hello.set_protocol_version(kReplicaProtocolVersion);
  hello.set_cluster_id(cluster_id);
  hello.set_role(role);
  hello.set_features(kSupportedFeatures);
  return hello;
}

}  // namespace clustermap
