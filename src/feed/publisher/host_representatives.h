#pragma once

#include <unordered_map>

#include "feed/publisher/context.h"

namespace clustermap::feed {

// Selects one daemon of each host from the map, so that a host counts once although its daemons connect to several
// relay processes. It is the up daemon with the lowest id, or the lowest id if none is up.
class HostRepresentatives {
 public:
  // Whether another daemon represents the host of `id`. Scans `records` at most once per second.
  bool is_duplicate(const RecordReader& records, DaemonId id, TimePoint now);

 private:
  void scan_daemons(const RecordReader& records);

  std::unordered_map<DaemonId, bool> is_duplicate_by_id_;
  TimePoint scan_time_;
};

}  // namespace clustermap::feed
