#include "map/acting_requests.h"

#include <algorithm>

#include "map/placement_score.h"

namespace clustermap::map {
namespace {

Error make_daemons_error(const std::string& problem) {
  return {.code = ErrorCode::kInvalidArgument, .message = "daemons " + problem};
}

Status check_daemons(const RecordReader& records, const fb::Pool& pool, const DaemonList& daemons) {
  if (pool.erasure_k() > 0 ? daemons.size() != pool.size() : daemons.size() > pool.size()) {
    return make_daemons_error("has " + std::to_string(daemons.size()) + " elements, but the pool's size is " +
                              std::to_string(pool.size()));
  }
  bool has_up_daemon = false;
  for (const auto& id : daemons) {
    if (!id) continue;
    if (std::ranges::count(daemons, id) > 1) return make_daemons_error("repeats daemon " + std::to_string(*id));
    const auto* daemon = find_decoded<fb::Daemon>(records, make_daemon_key(*id));
    if (daemon == nullptr) return make_daemons_error("has daemon " + std::to_string(*id) + ", which does not exist");
    has_up_daemon |= daemon->up();
  }
  return has_up_daemon ? Status() : make_daemons_error("has no daemon that is up");
}

}  // namespace

Result<DaemonList> check_acting_request(const RecordReader& records, const fb::Pool& pool, const Placement& placement,
                                        DaemonId sender_id, DaemonList daemons) {
  if (std::ranges::count(placement.up, sender_id) + std::ranges::count(placement.temporary_acting, sender_id) == 0) {
    return Error{ErrorCode::kForbidden, "daemon " + std::to_string(sender_id) + " is in neither up nor acting of pg " +
                                            std::to_string(placement.pg) + " in pool " + pool.name()->str()};
  }
  if (daemons.empty()) return daemons;
  if (pool.erasure_k() == 0) std::erase(daemons, std::nullopt);
  if (const Status status = check_daemons(records, pool, daemons); !status) return status.error();
  return daemons == placement.daemons ? DaemonList() : daemons;
}

uint64_t hash_mapping(const Placement& placement) {
  uint64_t hash = placement.up.size();
  for (const DaemonList* daemons : {&placement.up, &placement.get_acting()}) {
    for (const auto& id : *daemons) hash = derive_hash(hash, encode_daemon_id(id));
  }
  return hash;
}

}  // namespace clustermap::map
