#include "client/daemon/serving_gate.h"

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::client {

void ServingGate::record_boot_request(const Subscription& subscription) {
  Epoch expected = UINT64_MAX;
  min_peering_boot_epoch_.compare_exchange_strong(expected, subscription.get_map().get_epoch() + 1);
}

std::optional<ClusterMap> ServingGate::get_serving_map(const Subscription& subscription) const {
  const DaemonId id = subscription.get_daemon_id();
  // The confirmation covers only a map that is read after it.
  const bool is_stale = subscription.is_stale();
  ClusterMap map = subscription.get_map();
  const auto* daemon = map::find_decoded<fb::Daemon>(map.get_state().contents.records, map::make_daemon_key(id));
  if (daemon == nullptr || !daemon->up() || map::to_view(daemon->instance_id()) != subscription.get_instance_id()) {
    return std::nullopt;
  }
  // The epoch that removes or replaces this daemon is withheld from it.
  const bool serves_by_peering = daemon->serves_by_peering() && daemon->up_from_epoch() >= min_peering_boot_epoch_ &&
                                 !subscription.is_forked() && !subscription.is_denied();
  return is_stale && !serves_by_peering ? std::nullopt : std::optional(std::move(map));
}

}  // namespace clustermap::client
