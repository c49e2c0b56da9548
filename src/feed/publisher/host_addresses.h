#pragma once

#include <map>
#include <optional>
#include <set>

#include "feed/admission.h"
#include "map/record_codec.h"

namespace clustermap::feed {

// Finds the host of a direct subscriber by the addresses that the daemons publish.
class HostAddresses {
 public:
  // Returns `blocklisted` if `identity` is a client that connects from the address of a host's daemons, and its
  // instance is assigned to no such host. The first call that needs them scans the daemons.
  Status check_source_address(const RecordReader& records, const Identity& identity);
  // Call it with each key that an epoch has written, before any check by `records`.
  void record_write(const RecordReader& records, std::string_view key);
  void clear() { daemon_ids_.reset(); }

 private:
  void add_daemon(const fb::Daemon* daemon);

  // By IP address. A lookup verifies each, because none is removed.
  std::optional<std::map<std::string, std::set<DaemonId>>> daemon_ids_;
  size_t added_count_ = 0;  // Of the daemons that were written since the scan.
};

}  // namespace clustermap::feed
