#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "feed/publisher/context.h"

namespace clustermap::feed {

// Checks what the relay of a rack says about that rack. The map has no record for a host or a rack, so this class scans
// the daemons, but only when a check fails in an epoch that it has not scanned.
class RackIndex {
 public:
  explicit RackIndex(const PublisherContext& context) : context_(context) {}

  // Whether the map has an agent in `rack` whose host has the hash_name() `host_hash`.
  bool has_agent(std::string_view rack, uint64_t host_hash) const;
  bool has_agent(std::string_view rack, std::string_view host) const;
  // Returns `count`, or the number of daemons in `rack` if that is less.
  uint32_t limit_daemon_count(std::string_view rack, uint32_t count) const;

 private:
  struct Host {
    std::string name;
    std::optional<DaemonId> daemon_id;  // Any of its daemons, whose record has the current rack.
  };

  std::string_view find_rack(uint64_t host_hash) const;
  bool try_scan_records() const;

  const PublisherContext& context_;
  mutable std::unordered_map<uint64_t, Host> hosts_;  // Those with an agent.
  mutable std::map<std::string, uint32_t, std::less<>> daemon_counts_;
  mutable EpochNumber scanned_epoch_ = 0;
  mutable TimePoint next_scan_time_;
};

}  // namespace clustermap::feed
