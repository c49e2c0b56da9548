#pragma once

#include <optional>

#include "protocol/subscriber.pb.h"
#include "records/epoch_state.h"

namespace clustermap::feed {

// Answers `get_namespaces`, by which a client without the access section learns its own attachments. Returns nullopt
// if `state` has no readable record of the client, so that a record which was not fetched never gives an empty list.
std::optional<pb::ClientNamespaces> encode_client_namespaces(const EpochState& state, std::string_view client_name);

}  // namespace clustermap::feed
