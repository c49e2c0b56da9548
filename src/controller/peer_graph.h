#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "controller/types.h"
#include "map/record_codec.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::controller {

// Infers which hosts reach another rack. Status reports name the daemons that share a PG, and the link between two of
// them works unless the host of one reports the other. Does no I/O.
class PeerGraph {
 public:
  enum class Connectivity {
    kUnknown,
    kConnected,     // It has a working link to another rack, as have at least half of its rack's hosts with such links.
    kDisconnected,  // It has links to other racks, and all have failed.
  };
  struct FailedLink {
    DaemonId reporter_id;
    DaemonId target_id;
  };

  void add_status_report(DaemonId primary_id, const pb::DaemonNotice::StatusReport& report, ServiceTime now);
  // Also drops expired status reports. Call about once per second.
  void set_up_daemons(const std::vector<const fb::Daemon*>& up_daemons, ServiceTime now);
  // Nobody reports a daemon that is down, so its links would seem to work until the next set_up_daemons().
  void remove_daemon(DaemonId id) { host_indexes_.erase(id); }
  void update_connectivity(const std::vector<FailedLink>& failed_links);
  // Returns that of the daemon's host, as of the last update_connectivity().
  Connectivity get_connectivity(DaemonId id) const;

 private:
  struct Pg {
    absl::InlinedVector<DaemonId, 4> peer_ids;
    ServiceTime report_time{};
    bool is_clean = false;
  };
  // Of its links to other racks.
  struct Host {
    bool has_failed_link = false;
    bool has_working_link = false;
  };

  // The daemon reports a PG that is not clean, and so may have peers that it does not name.
  bool may_omit_peers(DaemonId id) const;
  // Returns the hosts by index.
  std::vector<Host> classify_links(const std::vector<FailedLink>& failed_links) const;

  // By primary, and then by pool id and PG.
  absl::flat_hash_map<DaemonId, absl::flat_hash_map<std::pair<uint32_t, uint32_t>, Pg>> pgs_;
  absl::flat_hash_map<DaemonId, size_t> host_indexes_;  // Of the up daemons.
  std::vector<size_t> rack_indexes_;                    // By host index.
  absl::flat_hash_map<DaemonId, Connectivity> connectivities_;
};

}  // namespace clustermap::controller
