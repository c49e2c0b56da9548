#pragma once

#include <clustermap/client.h>

#include <algorithm>
#include <ctime>
#include <map>

#include "map_history.h"
#include "network.h"

// The messages of the store. Each request is a JSON object whose "type" is a name below.
namespace object_store {

using clustermap::ClusterMap;
using clustermap::DaemonId;
using clustermap::Epoch;
using clustermap::PgId;

inline constexpr Duration kCallTimeout{1000};
// Of a call whose answer is still required. The retry then uses a new connection, in case only the old one has failed.
inline constexpr Duration kMaxCallDuration{30'000};
// Short, so that the sender of a request to a lagging daemon soon looks at its map again.
inline constexpr Duration kEpochTimeout{200};
// A primary serves for this long after every acting daemon has granted it a lease. A barrier permits up to 3 s.
inline constexpr Duration kLeaseDuration{2000};
// Of a value as JSON. A message with one such object must fit the network's limit.
inline constexpr size_t kMaxValueBytes = 16 << 20;
// The values in the response to one "read", unless it has only one object.
inline constexpr size_t kMaxBatchBytes = 1 << 20;

// Leases use the clock that also counts suspension.
inline Duration get_boot_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Duration(time.tv_sec * 1000 + time.tv_nsec / 1'000'000);
}

// The epoch in which a primary began to peer, and a counter of its messages. An epoch has one primary for each PG, so
// ballots are unique. A copy refuses a ballot below the highest that it has seen.
using Ballot = std::pair<Epoch, uint64_t>;
using Manifest = std::map<std::string, Ballot>;  // The version of each object.

struct Object {
  Ballot version{};
  std::string value{};
  // The last applied request of each client session, so that a retry does not overwrite a later value.
  std::map<std::string, uint64_t> request_numbers{};
};

// An array, because a merge patch replaces that as a whole.
inline void to_json(Json& json, const Object& object) {
  json = std::tie(object.version, object.value, object.request_numbers);
}
inline void from_json(const Json& json, Object& object) {
  object = {json.at(0).get<Ballot>(), json.at(1), json.at(2).get<decltype(object.request_numbers)>()};
}

// The response to "query".
struct CopyInfo {
  // An epoch of the last interval in which this copy was complete and acting. 0 for an absent or partial copy.
  Epoch started_epoch = 0;
  Manifest manifest;
  Epoch created_epoch = 0;  // That of the daemon's first boot with this disk.
  // Between the two epochs of each element, exclusively, the daemon may have run on another disk.
  std::vector<std::pair<Epoch, Epoch>> absences;
  std::string instance_id;     // The process that answers.
  Epoch first_boot_epoch = 0;  // Of that process, which has had its copies in memory since.
  MapHistory map_history;      // Of that process.
  // The read lease that the daemon has granted last, and the process that holds it. After a restart that is unknown.
  int64_t lease_holder_id = -1;
  std::string lease_holder_instance_id;
  int64_t lease_remaining_ms = 0;

  // Whether this is the disk that the daemon used in an interval that began in `epoch`.
  bool was_in_use(Epoch epoch) const {
    const auto contains_epoch = [epoch](const auto& absence) {
      return absence.first < epoch && epoch < absence.second;
    };
    return created_epoch <= epoch && std::ranges::none_of(absences, contains_epoch);
  }

  // Whether an absence may have begun in `interval`, so that the disk may be a snapshot from before its last write.
  bool has_absence_in(const clustermap::PgInterval& interval) const {
    return std::ranges::any_of(absences, [&](const auto& absence) {
      return absence.first <= interval.last_epoch && interval.first_epoch < absence.second;
    });
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CopyInfo, started_epoch, manifest, created_epoch, absences, instance_id,
                                   first_boot_epoch, map_history, lease_holder_id, lease_holder_instance_id,
                                   lease_remaining_ms)

// The first request of each connection is "hello", with a "proof" of identity, and returns the receiver's. A daemon's
// "sender_id" and "instance_id" must be those of its proof.
// A daemon's request names the process that it is for in "receiver_instance_id", because another one may have its
// address. From a primary to a daemon with a copy, with "sender_id", "pool_id", "pg", "pg_count" and "ballot":
//   query                                  Returns a CopyInfo, and stops every earlier primary.
//   read      names                        Returns the first of the objects, up to kMaxBatchBytes. Null if absent.
//   write     objects, started_epoch?      Atomic. A null object is deleted.
//   backfill  objects                      As write, and marks the copy as partial.
//   authorize request                      Returns the Authorization of an AccessRequest by the daemon's own map.
//   lease     duration_ms, instance_id     Replaces the sender's lease, and returns the daemon's epoch.
// From a client to a primary, with "pool_id", "name", its newest "epoch", and the "min_epoch" that the primary must
// hold, which is "epoch" by default:
//   get                                    Returns {"value"}, {} or {"denied"}. After an error the client retries.
//   put       value, request_number,       Returns {}, {"denied"}, {"full"} or {"too_large"}. The numbers ascend
//             session_id?                  within one session, which is one process.
// Between daemons:
//   heartbeat sender_id, instance_id       Any process of the daemon returns {"epoch", "is_sender_stopped",
//                                          "instance_id", "witness_sequence"}.
//   declare_stopped sender_id, receiver_instance_id, epoch    Any process of the daemon returns null.

// The object NAMESPACE/NAME belongs to that namespace. Returns an empty string for a name without a slash.
inline std::string get_namespace_name(const std::string& object_name) {
  const size_t slash_index = object_name.find('/');
  return slash_index == std::string::npos ? "" : object_name.substr(0, slash_index);
}

// A client's request, as the primary has identified its sender.
struct AccessRequest {
  std::string client_name;
  std::string instance_id;
  std::string public_key;
  std::string address;
  std::string object_name;
  bool is_write = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AccessRequest, client_name, instance_id, public_key, address, object_name, is_write)

struct Authorization {
  Epoch epoch = 0;  // Of the map that has decided.
  bool is_allowed = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Authorization, epoch, is_allowed)

// Throws if this daemon must not serve.
inline Authorization authorize_request(const clustermap::Client& client, clustermap::PoolId pool_id,
                                       const AccessRequest& request) {
  const std::optional<ClusterMap> map = client.get_serving_map();
  if (!map) throw std::runtime_error("the daemon must not serve");
  if (map->has_flag("pause")) throw std::runtime_error("the flag pause is set");
  const auto decision =
      map->authorize_namespace({request.client_name, request.instance_id, request.public_key, request.address}, pool_id,
                               get_namespace_name(request.object_name),
                               request.is_write ? clustermap::Access::kWrite : clustermap::Access::kRead);
  return {map->get_epoch(), decision == clustermap::AccessDecision::kAllowed};
}

inline bool is_value_too_large(const Json& request) {
  return request.at("type") == "put" && request.at("value").dump().size() > kMaxValueBytes;
}

// Calls the process that `map` shows as up with this id. Throws std::runtime_error.
// The call outlasts kCallTimeout while `is_required` returns true and the newest map of `client` shows that process as
// up. A retry would add the same work to a receiver that is merely slow, so that no attempt might ever finish in time.
inline Json call_daemon(const clustermap::Client& client, const ClusterMap& map, DaemonId id, Json request,
                        const std::function<bool()>& is_required) {
  const auto daemon = map.find_daemon_details(id);
  if (!daemon || !daemon->is_up) throw std::runtime_error("daemon " + std::to_string(id) + " is down");
  request["receiver_instance_id"] = daemon->instance_id;
  const Duration deadline = get_boot_time() + kMaxCallDuration;
  return call_address(client, {id, daemon->addresses.at(0)}, request, kCallTimeout, [&] {
    const auto newest_daemon = client.get_map().find_daemon_details(id);
    return get_boot_time() < deadline && newest_daemon && newest_daemon->is_up &&
           newest_daemon->instance_id == daemon->instance_id && is_required();
  });
}

}  // namespace object_store
