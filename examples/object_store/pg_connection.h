#pragma once

#include <atomic>
#include <future>
#include <span>

#include "local_copies.h"

namespace object_store {

// The daemons of a list that are up.
inline std::vector<DaemonId> list_ids(const std::vector<std::optional<DaemonId>>& daemons) {
  std::vector<DaemonId> ids;
  for (const std::optional<DaemonId> id : daemons) {
    if (id) ids.push_back(*id);
  }
  return ids;
}

// How the primary of one PG in one epoch reaches the copies of that PG. Thread-safe.
class PgConnection {
 public:
  PgConnection(clustermap::Client& client, LocalCopies& local_copies, const ClusterMap& map, PgId id)
      : client(client),
        map(map),
        id(id),
        pool(map.find_pool(id.pool_id).value()),
        mapping(map.get_pg_mapping(id.pool_id, id.pg)),
        local_copies_(local_copies) {}

  Ballot take_ballot() { return {map.get_epoch(), ++message_count_}; }

  // Calls then fail at their next timeout.
  void end_interval() { has_interval_ended_ = true; }

  // Whether the newest map has `flag` for a daemon that serves the PG, or to which it belongs.
  bool has_flag(std::string_view flag) const {
    const auto is_flagged = [&, newest_map = client.get_map()](DaemonId daemon_id) {
      return newest_map.has_daemon_flag(flag, daemon_id);
    };
    return std::ranges::any_of(list_ids(mapping.up), is_flagged) ||
           std::ranges::any_of(list_ids(mapping.acting), is_flagged);
  }

  // Throws if the daemon does not answer or refuses.
  Json call_copy(DaemonId daemon_id, Json request) {
    request.update({{"sender_id", *mapping.primary},
                    {"pool_id", id.pool_id},
                    {"pg", id.pg},
                    {"pg_count", pool.pg_count},
                    {"ballot", take_ballot()}});
    if (daemon_id == mapping.primary) return local_copies_.handle_request(request);
    // A later process of an acting daemon belongs to a later interval, and may have another disk.
    const bool is_acting = std::ranges::count(mapping.acting, std::optional(daemon_id)) > 0;
    // A late lease is useless, and peering may succeed without the answer of a daemon that is not acting.
    const bool is_required = request.at("type") != "lease" && (is_acting || request.at("type") != "query");
    return call_daemon(client, is_acting ? map : client.get_map(), daemon_id, std::move(request),
                       [&] { return is_required && !has_interval_ended_; });
  }

  std::future<Json> start_call(DaemonId daemon_id, Json request) {
    return std::async(std::launch::async, &PgConnection::call_copy, this, daemon_id, std::move(request));
  }

  // Calls the acting daemons in parallel, and returns their results. Throws if any of them fails.
  std::vector<Json> call_acting_copies(const std::function<Json(DaemonId)>& make_request) {
    std::vector<std::future<Json>> calls;
    for (const DaemonId daemon_id : list_ids(mapping.acting))
      calls.push_back(start_call(daemon_id, make_request(daemon_id)));
    std::vector<Json> results;
    results.reserve(calls.size());
    for (std::future<Json>& call : calls) results.push_back(call.get());
    return results;
  }

  // Returns the `objects` of a request that makes another copy equal to that of `source_id` in the first of `names`,
  // as many as one message holds.
  Json read_changes(DaemonId source_id, std::span<const std::string> names) {
    if (names.empty()) return Json::object();
    return call_copy(source_id, {{"type", "read"}, {"names", std::vector(names.begin(), names.end())}});
  }

  clustermap::Client& client;
  const ClusterMap map;
  const PgId id;
  const clustermap::PoolInfo pool;
  const clustermap::PgMapping mapping;

 private:
  LocalCopies& local_copies_;
  std::atomic<uint64_t> message_count_ = 0;
  std::atomic<bool> has_interval_ended_ = false;
};

}  // namespace object_store
