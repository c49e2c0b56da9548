#include "feed/client_namespaces.h"

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::feed {

std::optional<pb::ClientNamespaces> encode_client_namespaces(const EpochState& state, std::string_view client_name) {
  const auto* client = map::find_decoded<fb::Client>(state.records, map::make_client_key(client_name));
  if (client == nullptr) return std::nullopt;
  pb::ClientNamespaces answer;
  answer.set_epoch(state.epoch);
  if (client->namespaces() == nullptr) return answer;
  for (const fb::NamespaceGrant* record : *client->namespaces()) {
    pb::ClientNamespaces::Grant& grant = *answer.add_grants();
    grant.set_pool_id(record->pool_id());
    grant.set_name(record->name()->str());
    grant.set_access(record->access());
    grant.set_is_exclusive(record->is_exclusive());
  }
  return answer;
}

}  // namespace clustermap::feed
