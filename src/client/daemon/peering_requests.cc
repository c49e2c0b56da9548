#include "client/daemon/peering_requests.h"

#include <fmt/core.h>

#include "base/features.h"
#include "client/index/map_state.h"
#include "map/acting_requests.h"
#include "map/alive_epochs.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::client {
namespace {

// Leaves room for one more request of the largest pool size, and for the enclosing messages.
constexpr size_t kMaxNoticeBytes = kMaxSubscriberRequestBytes - 512;

const RecordSet& get_records(const ClusterMap& map) { return map.get_state().contents.records; }

const fb::Pool* find_pool(const ClusterMap& map, PoolId pool_id) {
  return map::find_decoded<fb::Pool>(get_records(map), map::make_pool_key(pool_id));
}

Result<map::Placement> locate_pg(const ClusterMap& map, const fb::Pool& pool, uint32_t pg) {
  const RecordSet& records = get_records(map);
  return map::locate_pg(records, get_topology(records, map::to_view(pool.device_class())), pool, pg);
}

}  // namespace

ActingRequest make_acting_request(const ClusterMap& map, DaemonId daemon_id, PoolId pool_id, uint32_t pg,
                                  std::optional<map::DaemonList> daemons) {
  // Throws for a missing section, pool or PG.
  map.locate_pg(pool_id, pg);
  if (!is_feature_required(get_records(map), Feature::kActingSets)) {
    throw ClientError(get_name(ErrorCode::kFailedPrecondition),
                      "the cluster does not require the feature acting_sets; an operator must send feature.require");
  }
  if (daemons && daemons->empty()) {
    throw ClientError(get_name(ErrorCode::kInvalidArgument), "daemons is empty; use clear_acting_set() for a removal");
  }
  const fb::Pool& pool = *find_pool(map, pool_id);
  ActingRequest request{pool_id, map.get_epoch(), map::find_acting_set(get_records(map), pool_id, pg),
                        get_value_or_throw(locate_pg(map, pool, pg)),
                        map::count_acting_changes(get_records(map), pool_id, pg)};
  request.change.daemons = get_value_or_throw(map::check_acting_request(
      get_records(map), pool, request.placement, daemon_id, std::move(daemons).value_or(map::DaemonList())));
  return request;
}

void check_alive_epoch(const ClusterMap& newest_map, Epoch epoch) {
  if (epoch <= newest_map.get_epoch()) return;
  throw ClientError(get_name(ErrorCode::kInvalidArgument),
                    fmt::format("epoch {} is after the newest, {}", epoch, newest_map.get_epoch()));
}

void PeeringRequests::confirm_alive(Epoch epoch) {
  if (epoch <= alive_epoch_) return;
  alive_epoch_ = epoch;
  alive_due_time_ = feed::TimePoint::min();
}

void PeeringRequests::add_request(ActingRequest request) {
  PendingRequest& pending = requests_[{request.pool_id, request.change.pg}];
  if (request.epoch < pending.epoch) return;
  const bool is_repetition = pending.epoch > 0 && request.change == pending.change &&
                             request.change_count == pending.change_count &&
                             map::hash_mapping(request.placement) == map::hash_mapping(pending.placement);
  if (is_repetition) {
    pending.epoch = request.epoch;
    return;
  }
  std::vector<map::ActingSet> replaced_changes = std::move(pending.replaced_changes);
  if (pending.is_sent) replaced_changes.push_back(pending.change);
  std::erase_if(replaced_changes,
                [&](const auto& change) { return uint8_t(change.sequence - request.change.sequence) > 1; });
  pending = {std::move(request)};
  pending.replaced_changes = std::move(replaced_changes);
}

bool PeeringRequests::update_request(PendingRequest& request, const ClusterMap& map) {
  const fb::Pool* pool = find_pool(map, request.pool_id);
  if (pool == nullptr) return false;
  Result<map::Placement> placement = locate_pg(map, *pool, request.change.pg);
  if (!placement || placement->up != request.placement.up) return false;
  const map::ActingSet stored = map::find_acting_set(get_records(map), request.pool_id, request.change.pg);
  const uint64_t change_count = map::count_acting_changes(get_records(map), request.pool_id, request.change.pg);
  if (change_count > request.change_count + 1) return false;
  const bool has_same_acting = placement->get_acting() == request.placement.get_acting();
  if (stored.sequence == request.change.sequence) {
    // A request that changes nothing still advances the sequence, which cancels those that it replaces.
    return has_same_acting && (stored.daemons != request.change.daemons || !request.replaced_changes.empty());
  }
  if (stored.daemons == request.change.daemons || stored.sequence != uint8_t(request.change.sequence + 1)) return false;
  // One other change has won. The request survives it if that was this daemon's earlier decision, or if it left the
  // mapping unchanged, in which case the daemon has no reason to decide again.
  const map::ActingSet winner{stored.pg, request.change.sequence, stored.daemons};
  if (!has_same_acting && std::ranges::count(request.replaced_changes, winner) == 0) return false;
  std::erase_if(request.replaced_changes, [&](const auto& change) { return change.sequence != stored.sequence; });
  request.change.sequence = stored.sequence;
  request.change_count = change_count;
  request.placement = *std::move(placement);
  request.due_time = feed::TimePoint::min();
  request.is_sent = false;
  return true;
}

void PeeringRequests::send_due_requests(const ClusterMap& map, bool can_send, feed::TimePoint now) {
  if (map::find_alive_through_epoch(get_records(map), daemon_id_) >= alive_epoch_) alive_epoch_ = 0;
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    entry = update_request(entry->second, map) ? std::next(entry) : requests_.erase(entry);
  }
  if (!can_send) return;

  pb::DaemonNotice notice;
  size_t size_bytes = 0;
  const auto send_notice = [&] {
    notice.mutable_peering()->set_epoch(map.get_epoch());
    sender_(notice);
    notice.Clear();
    size_bytes = 0;
  };
  if (alive_epoch_ > 0 && now >= alive_due_time_) {
    alive_due_time_ = now + kRepeatInterval;
    notice.mutable_peering()->set_alive_through_epoch(alive_epoch_);
  }
  for (auto& [key, request] : requests_) {
    if (now < request.due_time) continue;
    request.due_time = now + kRepeatInterval;
    request.is_sent = true;
    pb::DaemonNotice::ActingRequest& message = *notice.mutable_peering()->add_acting_requests();
    message.set_pool_id(request.pool_id);
    message.set_pg(request.change.pg);
    message.set_epoch(request.epoch);
    message.set_sequence(request.change.sequence);
    message.set_mapping_hash(map::hash_mapping(request.placement));
    for (const auto& id : request.change.daemons) message.add_daemons(map::encode_daemon_id(id));
    size_bytes += message.ByteSizeLong() + 3;  // With its tag and size.
    if (size_bytes >= kMaxNoticeBytes) send_notice();
  }
  if (notice.has_peering()) send_notice();
}

}  // namespace clustermap::client
