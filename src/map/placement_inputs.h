#pragma once

#include <algorithm>
#include <optional>
#include <tuple>

#include "map/keys.h"
#include "map/placement_rule.h"
#include "map/record_codec.h"

namespace clustermap::map {

// Whether the record of `key` has fields that decide where PGs belong.
inline bool is_placement_key(std::string_view key) {
  return key.starts_with(kDaemonPrefix) || key.starts_with(kPoolPrefix) || key.starts_with(kOverridePrefix) ||
         key.starts_with(kActingGroupPrefix);
}

// These compare those fields in two versions of a record. Null, an absent record, equals nothing.
inline bool has_same_position(const fb::Daemon* left, const fb::Daemon* right) {
  const auto get_position = [](const fb::Daemon& daemon) {
    return std::tuple(daemon.weight(), daemon.is_in(), to_view(daemon.host()), to_view(daemon.rack()),
                      to_view(daemon.site()), to_view(daemon.device_class()));
  };
  return left != nullptr && right != nullptr && get_position(*left) == get_position(*right);
}

inline bool has_same_rule(const fb::Pool* left, const fb::Pool* right) {
  const auto get_rule = [](const fb::Pool& pool) {
    return std::tuple(pool.pg_count(), pool.placement_pg_count(), PlacementRule(pool), pool.erasure_k(),
                      to_view(pool.device_class()), pool.placement_version(), pool.pinned_pg_count(),
                      pool.pinned_failure_domain());
  };
  return left != nullptr && right != nullptr && get_rule(*left) == get_rule(*right);
}

inline bool has_same_daemons(const fb::Override* left, const fb::Override* right) {
  return left != nullptr && right != nullptr && left->is_pinned() == right->is_pinned() &&
         std::equal(left->daemons()->begin(), left->daemons()->end(), right->daemons()->begin(),
                    right->daemons()->end());
}

// Whether changing the record of `key` from `previous` to `current` may change where stored data belongs. Creating or
// deleting a pool does not.
inline bool may_move_data(std::string_view key, std::optional<std::string_view> previous,
                          std::optional<std::string_view> current) {
  const auto has_changed = [&]<typename Table>(bool (*is_same)(const Table*, const Table*)) {
    return previous != current &&
           (!previous || !current || !is_same(decode_record<Table>(*previous), decode_record<Table>(*current)));
  };
  if (key.starts_with(kDaemonPrefix)) return has_changed(has_same_position);
  if (key.starts_with(kOverridePrefix)) return has_changed(has_same_daemons);
  return key.starts_with(kPoolPrefix) && previous && current && has_changed(has_same_rule);
}

}  // namespace clustermap::map
