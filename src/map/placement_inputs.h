#pragma once

#include <tuple>

#include "map/record_codec.h"

// Compare the fields of two versions of a record that decide where PGs belong. Null, an absent record, equals nothing.
namespace clustermap::map {

inline bool has_same_position(const fb::Daemon* left, const fb::Daemon* right) {
  const auto get_position = [](const fb::Daemon& daemon) {
    return std::tuple(daemon.weight(), daemon.is_in(), to_view(daemon.host()), to_view(daemon.rack()),
                      to_view(daemon.device_class()));
  };
  return left != nullptr && right != nullptr && get_position(*left) == get_position(*right);
}

inline bool has_same_rule(const fb::Pool* left, const fb::Pool* right) {
  const auto get_rule = [](const fb::Pool& pool) {
    return std::tuple(pool.pg_count(), pool.placement_pg_count(), pool.size(), pool.erasure_k(), pool.failure_domain(),
                      to_view(pool.device_class()), pool.placement_version());
  };
  return left != nullptr && right != nullptr && get_rule(*left) == get_rule(*right);
}

}  // namespace clustermap::map
