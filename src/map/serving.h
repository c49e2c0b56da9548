#pragma once

#include "map/record_codec.h"

// A daemon process serves while its own map shows it up. By freshness it also needs that map to be fresh, so it stops
// soon after it is marked down. By peering it continues on a stale map until its peers refuse it.
namespace clustermap::map {

// A replacement, a mark as lost and daemon.confirm_stopped declare that the process of the latest boot has ended.
inline bool is_declared_stopped(const fb::Daemon& daemon) {
  return !daemon.up() && (to_view(daemon.instance_id()).empty() ||
                          std::max(daemon.lost_epoch(), daemon.stopped_boot_epoch()) >= daemon.up_from_epoch());
}

// Whether the process of the latest boot may serve for any length of time without a further epoch. One that has asked
// to shut down serves by freshness.
inline bool may_serve_stale_map(const fb::Daemon& daemon) {
  if (!daemon.serves_by_peering()) return false;
  return daemon.up() || (daemon.down_reason() != fb::DownReason::Shutdown && !is_declared_stopped(daemon));
}

}  // namespace clustermap::map
